# A resumed `Program` object ran the old code of its state

- **Found by** a model tester of researchers' programs.
- **It showed** as results of a method that had been mended, with exit 0.
- **Cause.** A block holds a script's class whole, with its code, and reading it made a second, old class.
- **Fix.** A block names a class that came with the program, and holds it whole only for a reader without the script. **Open:** blocks of earlier releases keep their code,
  as do two classes of one name. It costs a few microseconds for each pickled block.
- **Tried in vain.** Taking the program's class for any stored class of its name mended old blocks too. A second tester showed that it swapped a class which a task had made.
- **Test.** `test_a_resumed_program_object_gives_its_state_the_mended_class` in `tests/model/test_same_program_everywhere.py`.
