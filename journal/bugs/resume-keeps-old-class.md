# A resumed `Program` object ran the old code of its state

- **Found by** a model tester of researchers' programs.
- **It showed** as results of a method that had been mended, with exit 0.
- **Cause.** A block holds a script's class whole, with its code, and reading it made a second, old class.
- **Fix.** A block names a class that came with the program, and holds it whole only for a reader without the script. A block of 0.3.0 holds the class only whole. It is read twice: the first time shows whether
  its methods were defined where the script's class of that name is, and the second time puts that class in its place. A class that a function made keeps its code. It costs a few microseconds for each pickled block.
- **Tried in vain.** Taking the program's class for any stored class of its name mended old blocks too. A second tester showed that it swapped a class which a task had made.
- **Test.** `test_a_resumed_program_object_gives_its_state_the_mended_class` and `test_a_block_of_an_earlier_release_gets_the_mended_class` in `tests/bundle/test_same_program_everywhere.py`.
