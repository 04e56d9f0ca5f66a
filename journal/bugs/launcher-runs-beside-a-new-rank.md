# Two threads ran on a node with one core

**Found by** the fault tests, once, on a crowded machine: `test_resets_cost_no_recovery[md-all]` broke P4.

**Cause.** Not proven. Five more runs, with a watch ten times as fine, broke nothing. They showed three short overlaps near the check's 2 ms:

| Beside the rank | CPU time at most |
|---|---|
| The launcher, just after its fork | 5.8 ms |
| The launcher's look at its ranks | 2.4 ms, and next 1.3 ms |
| A thread that mends a link | 2.0 ms in all, with sleeps between |

No garbage collection ran in those threads, which was our first guess.

**Fix.** The launcher now sleeps from the fork until the new rank sleeps.

**Still open.** The other two overlaps remain, and no test shows the first for sure.
