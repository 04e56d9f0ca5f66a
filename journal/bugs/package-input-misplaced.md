# An own package was parted from the file that it names

- **Found by** a model tester of researchers' programs.
- **It showed** as "the input file does not exist" on the nodes.
- **Cause.** Modules were moved beside the program, and inputs kept their places.
- **Fix.** If any input has an absolute name, modules keep their places too, and the manifest names their folders in an optional field. Copying inputs beside the moved module was rejected, since `input_names` would list them.
- **Test.** `test_a_package_elsewhere_finds_the_input_beside_it` in `tests/client/test_what_nodes_load.py`.
