# `input_names` listed other files on the nodes

- **Found by** a model tester of researchers' programs.
- **It showed** as a run without its sources, or with a foreign one, and exit 0.
- **Cause.** The submitter used `glob`. A node filtered the spellings of the inputs with `fnmatch`, whose `*` crosses folders and which knows no `./`.
- **Fix.** A node uses `glob` too, and keeps the files that travelled. Names that exist only on the submitter, such as absolute ones, are matched part by part. It costs nothing.
- **Test.** `test_a_node_lists_the_files_that_the_submitter_did` in `tests/bundle/test_same_program_everywhere.py`.
