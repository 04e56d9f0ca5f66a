# After an inline run, a script's class kept its old parameters

- **Found by** a model tester of the clients.
- **It showed** as the first value's results for every value of a sweep, inline and then on a cluster too. Reading a snapshot did the same.
- **Cause.** A pickle holds such a class whole. cloudpickle recognised the script's own class as it read one, and replaced its methods by copies with the globals of that moment.
- **Fix.** Blocks and calls fill in only the classes that reading has made. It costs nothing.
- **Rejected.** Filling in each class only once would give a reader of two runs the first one's code.
- **Test.** `test_reading_an_object_leaves_the_scripts_class_as_it_is` in `tests/bundle/test_one_class_everywhere.py`.
