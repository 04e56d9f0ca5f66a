# Two machines that differed in some arrays, or in plain floats, gave a run that succeeded

**Found by** an independent test of the fix for two machines that differ.

**How it showed.** The steps were named as in doubt, but the run and `verify` exited with 0: for an array beside one of text, for one that is not contiguous, and for a plain float.

**Cause.** The agent looks for numbers in the outputs' bytes, since it unpickles nothing.

**Fix.** The worker also digests each numeric array as it pickles a compared task's outputs. That is added to the agent's digest, so all that failed before still fails.

**A failed attempt** at floats took one more vote, in which the worker called the task twice and counted each float that was a new object both times, and no date. Independent tests broke it both ways. A task that reports its peak memory in MB failed on sound hardware. And with a million floats the vote came too late, which passed for agreement. It was undone: a float that describes the process looks just like one that a faulty processor has computed.

**The final fix** tells no kinds of value apart: see [what two machines may differ in](../comparing-nodes.md#what-two-machines-may-differ-in).

**Test.** `tests/faults/test_two_machines_that_differ.py`.
