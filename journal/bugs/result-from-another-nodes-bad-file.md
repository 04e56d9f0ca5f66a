# A recovery could publish a result that came from another node's bad file

- **Found by** a model reader of an earlier fix, and reproduced in the simulation by a model fixer.
- **It showed** when an input file rotted on a node other than partition 0's while no controller led, and both copies of a piece were then lost. Three wrong results were published. With the ledger and a keeper lost instead, the run stopped and called the right result different.
- **Cause.** Only partition 0's owner checked its files before it stored a result. The leader waits for every node's carried state, and so for every check. A recovery that publishes a stored result does not.
- **Fix.** Each node vouches for a step once it has analysed it and checked its files. The word goes up a tree of nodes, and the result is stored only then. If a link breaks, the word is sent again, and the second time the run recovers.
- **Rejected.** Publishing a stored result only beside its carried state, which is usually lost with the snapshot. A mark in the rotten node's inventory, which dies with that node.
- **Cost.** One small message from each node in each step, and a link for it. A result is stored after the slowest node's analysis has ended, even if it does not depend on all of that.
- **Test.** The last four in `tests/simulation/test_rotten_inputs.py`.
