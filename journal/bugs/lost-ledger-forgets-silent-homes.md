# After the loss of the ledger, `fetch` went past results on silent nodes

- **Found by** a model reader of the client.
- **It showed** as a gap in the folder, with later results after it, although nobody had allowed gaps. The exit code was 1.
- **Cause.** A node that the ledger did not list counted as one that an operator had forgotten.
- **Fix.** A leader that rebuilds a run from a node's record lists the nodes that it names.
- **Cost.** A node that was forgotten before the loss, and that a record still names, is listed as silent again.
- **Test.** `test_silent_homes_are_not_forgotten_with_the_ledger`.
