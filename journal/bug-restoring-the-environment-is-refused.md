# A program that saved and restored `os.environ` was refused

- **Found by** a model tester of the clients, in code that was not yet released.
- **It showed** as a refusal for a variable of the user's shell that the program never used.
- **Cause.** `clear` looks up each name, which counted as a read. The restoring then counted as the program's own assignment, which hid later reads.
- **Fix.** Neither counts. It costs nothing.
- **Test.** `test_to_save_and_restore_the_environment_neither_reads_nor_sets_it` in `tests/model/test_what_a_program_carries.py`.
