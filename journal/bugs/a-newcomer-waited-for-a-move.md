# A node that had joined a gang got no ranks in time after a brief cut

- **Found by** a model tester of P5.
- **It showed** as a node that simulated nothing for over 30 s after a cut of 1 s, with steps of 12 s.
- **Cause.** Only an evicted node was owed ranks. Any other got them by a move, which takes up to six steps.
- **Fix.** A node whose report was overdue may have been cut off. If it is due ranks and steps are long, it is owed them, and gets them by a recovery.
- **Rejected.** Owing ranks to every newcomer would cost part of a step for each node that passes between two runs. Owing them to a late spare would launch a gang again whenever its cluster is busy.
- **Test.** `tests/simulation/test_returning_in_time.py`.
