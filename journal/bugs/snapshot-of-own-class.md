# `read_snapshot` could not read a class of the program

- **Found by** a model tester of researchers' programs.
- **It showed** as `No module named 'lockstep_program'`, although the script had imported the program.
- **Cause.** A block names such a class by the module under which Lockstep loads the file.
- **Fix.** The reader looks the name up in the imported programs, and says so if there is not exactly one. It costs nothing.
- **Test.** `test_a_kept_block_of_the_programs_own_class_is_read` in `tests/bundle/test_same_program_everywhere.py`.
