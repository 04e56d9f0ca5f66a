# A hung run held up the whole queue

- **Found by** reading the queue's code.
- **It showed** if a run hung on every node that it was tried on, and another waited for its memory. All later runs waited too. So they did behind a run that waited for a node of its own.
- **Cause.** No run passed one that waited for memory, or small ones could have kept it out for ever.
- **Fix.** A run passes if the waiting one fits beside it and all others that have passed. So that one starts as soon as it would have, and nobody need tell a hung run from a long one.
  The sum is of each run's largest part of one node, since a sum over the cluster would let small runs take a piece of every node from a run of one partition.
- **Limit.** A run that does not fit beside the waiting one still waits behind it.
- **Test.** `tests/sharing/test_behind_a_hung_run.py`.
