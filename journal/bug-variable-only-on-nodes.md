# A variable that only the nodes had changed the results

- **Found by** a model tester of the clients.
- **It showed** as 900 from a cluster that was started after `export RATE=900`, and the default of 300 from `--inline`, with exit 0.
- **Cause.** The manifest noted only the variables that were set at the submission.
- **Fix.** It also notes those for which the program took its default. A node that has one refuses the program, unless the variable describes a machine or has the value of the program's own `setdefault`.
- **Tried in vain.** Noting every lookup refused valid programs that ask whether they are on a node.
- **Open.** `os.getenv("RATE") or 300` looks like such a question, so it still gets the node's value.
- **Test.** `test_so_it_does_if_only_the_node_has_the_variable` in `tests/model/test_what_a_program_carries.py`.
