# A variable that only the nodes had changed the results

- **Found by** a model tester of the clients.
- **It showed** as 900 from a cluster that was started after `export RATE=900`, and the default of 300 from `--inline`, with exit 0.
- **Cause.** The manifest noted only the variables that were set at the submission.
- **Fix.** It also notes those for which the program took its default. A node that has one refuses the program, unless the variable describes a machine or has the value of the program's own `setdefault`.
- **Tried in vain.** Noting every lookup refused valid programs that ask whether they are on a node.
- **Second fix.** A lookup before an `or` has a default too. For any other lookup, a node may have every value but a number other than 0 and 1, since such a question is answered by a name or a flag.
  Names with `HOST`, `RANK`, `GPU` and the like are left out of both rules. It costs a refusal for a program that wants a node's own number under another name: it can read that in `warm_up`.
- **Open.** A word or a flag that is looked up without a default, and tested afterwards, is just such a question, and still gets the node's value.
- **Test.** `test_so_it_does_if_only_the_node_has_the_variable` and the two after it, in `tests/model/test_what_a_program_carries.py`.
