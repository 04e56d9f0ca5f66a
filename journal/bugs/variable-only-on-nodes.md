# A variable that only the nodes had changed the results

- **Found by** a model tester of the clients.
- **It showed** as 900 from a cluster that was started after `export RATE=900`, and the default of 300 from `--inline`, with exit 0.
- **Cause.** The manifest noted only the variables that were set at the submission.
- **Fix.** It also notes those for which the program took its default. A node that has one refuses the program, unless the variable describes a machine or has the value of the program's own `setdefault`.
- **Tried in vain.** Noting every lookup refused valid programs that ask whether they are on a node.
- **Tried in part.** Letting a node have any value but a number, unless the lookup came before an `or`, left words and flags, such as `MODE=nvt`, to change the results in silence.
- **Last fix.** Every lookup counts, whatever the code makes of the answer. Only one without a default is left out, if a word of its name is like `HOST`, `RANK` or `GPU`, which is how programs ask where they are.
  It costs a refusal for a program that wants a node's own value under another name: it can read that in `warm_up`. A run that 0.6.0 submitted goes on under the earlier rule.
- **Test.** `test_so_it_does_if_only_the_node_has_the_variable` and the two tests after it, in `tests/bundle/test_what_a_program_carries.py`.
