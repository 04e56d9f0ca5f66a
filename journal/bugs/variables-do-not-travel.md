# `RATE=5 lockstep submit` ran with the default

- **Found by** a model tester of the clients.
- **It showed** as other results from `submit` than from `run` and `--inline`, with exit 0.
- **Cause.** Each node loaded the program's file with its own environment.
- **Fix.** The manifest holds a short, salted digest of each variable that was set and that the user's code read while it loaded. A node with another value refuses the program. Those that describe a machine may differ.
  A variable that only a task reads is not noticed.
- **Tried in vain.** Sending the values gave the right numbers, but copied secrets into output folders, and took their own variables from the nodes.
- **Test.** `test_a_node_refuses_a_program_that_has_read_a_variable_which_it_lacks` in `tests/bundle/test_what_a_program_carries.py`.
