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

**A fourth overlap.** In 48 further runs on crowded CPUs, each launcher named its phase, and the watch was five times as fine. None broke P4. The two near misses were both a launcher that had been dismissed, beside a worker.
Closing took it 9 to 14 ms of CPU time: 3 ms to read its ranks' memory maps, and up to 3.5 ms to remove their shared memory. On a node it now does neither. The ranks' segments lie in the gang's folder, which the janitor removes once the launcher has ended.

**Still open.** The look and the mending of links remain, and so does the removal of the working folder, at 1 to 2 ms. No test shows any of these overlaps for sure.
