# A prepared input that was named from `__file__` failed on the nodes

- **Found by** a model tester of the toolkit.
- **It showed** as "the input file does not exist" on a node, after the program had packed.
- **Cause.** The node looked the input up by its name, which there begins with another folder.
- **Fix.** A node that does not know the name takes the next prepared input with that file name and those options.
- **Test.** `test_a_prepared_input_may_be_named_from_the_programs_file` in `tests/bundle/test_what_a_program_carries.py`.
