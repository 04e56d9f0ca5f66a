# The check of a program's modules emptied a file of the user's

- **Found by** a model tester of the clients.
- **It showed** as a table of NULs, which a module opens for writing and the script adds to after each run.
- **Cause.** Each submission imports the user's modules again, in a child that has the user's working directory.
- **Fix.** What Python opens for writing in that child goes to a temporary folder, and it removes and renames nothing elsewhere. It costs a copy of each file that is opened for both reading and writing.
  [Compiled code's writes](second-import-repeats-compiled-writes.md) have their own entry.
- **Rejected.** An empty working directory leaves out the files beside the module, and would refuse a module that lists its folder.
- **Test.** `test_the_check_leaves_the_files_alone_that_an_import_writes_or_removes` in `tests/bundle/test_changed_modules.py`.
