# A resumed `Program` object ran the old code of its state

- **Found by** a model tester of researchers' programs.
- **It showed** as results of a method that had been mended, with exit 0.
- **Cause.** A block holds a script's class whole, with its code, and reading it made a second, old class.
- **Fix.** Reading a block takes the program's present class of that name. Stored blocks are unchanged, so those of earlier releases are mended too. It costs a few microseconds for each pickled block. Giving classes stable ids would not do: cloudpickle then writes the old methods over the new class.
- **Test.** `test_a_resumed_program_object_gives_its_state_the_mended_class` in `tests/model/test_same_program_everywhere.py`.
