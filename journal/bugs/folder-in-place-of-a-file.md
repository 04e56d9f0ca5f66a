# A folder that took a removed file's name was missing from whole/

- **Found by** an independent test of scripts.
- **It showed** as no `x/y` after a script wrote `x`, removed it and made a folder `x`.
- **Cause.** A published file stays, and was in the way.
- **Fix.** What is in the way is renamed to `NAME.removed`.
- **Test.** `test_a_folder_may_take_the_name_of_a_removed_file_and_the_reverse` in `tests/client/test_whole_files.py`.
