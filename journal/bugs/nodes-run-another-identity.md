# Nodes ran a program with another identity than the submitted one

- **Found by** a model tester of the clients.
- **It showed** as a run at the default temperature, with `run.json` naming the one that an environment variable had given.
- **Cause.** A node compared identity, partitions and steps only for bundles of earlier releases.
- **Fix.** It compares them always, and refuses the program before its first step. It costs nothing.
- **Test.** `test_a_node_refuses_a_program_that_has_another_identity_there` in `tests/client/test_what_nodes_load.py`.
