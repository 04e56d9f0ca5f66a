# A node read an input file that had not travelled

- **Found by** a model tester of the clients.
- **It showed** as the numbers of one file with the checksum of another in `run.json`, and exit 0. The file's name came from `$DATA_DIR`, and the nodes saw the user's disk.
- **Cause.** On a node, `input_file` took any file of that machine for a name that the manifest lacked. Names made from `__file__` need such a search.
- **Fix.** The file must lie in the bundle, or have the contents of one that travelled. Otherwise the run is refused before its first step. It costs one more read of a file that has another name on the node.
  A run of an earlier release is not checked, since its steps so far have used the node's file.
- **Test.** `test_a_node_reads_no_input_that_has_not_travelled` in `tests/client/test_what_nodes_load.py`.
