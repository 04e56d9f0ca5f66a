# A program that did not load on one machine failed its run

**Found by** a review of the promises.

**How it showed.** Only six numbers of `OSError` counted as local. A missing mount, a missing module or a lack of permission on one machine failed the run, although all others had loaded the program.

**Cause.** The kind of error was taken to say who is to blame.

**Fix.** Every error in loading goes by the rule for tasks that die: the run leaves that machine, and fails if a second one fails too. The leader also forgot such failures in a run that had published a step, since they belong to no step. They now count for the next one.

**Cost.** A broken program fails after two loads instead of one.

**Test.** Two tests in `tests/simulation/test_waiting_out_faults.py`.
