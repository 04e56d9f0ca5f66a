# Two threads ran on a node with one core

**Found by** the fault tests, rarely, on a crowded machine: `test_resets_cost_no_recovery[md-all]` broke P4.

**Cause.** That failure was never repeated, in over 150 runs with finer watches and crowded CPUs. The check now names the threads that it has seen. These overlaps were found, and each could explain it:

| Two threads on one core | Fix |
|---|---|
| A rank that had reported and was not yet asleep, beside the next task. The launcher preempts it at just that moment. | The launcher ends a turn only once its ranks sleep. |
| On virtual cores, a launcher or a worker that had replied, beside the other. | The agent waits for their sleep there too, if the run is a gang. |
| The launcher just after a fork, for up to 5.8 ms. | It sleeps until the new rank does. |
| Its look at its ranks each second, for up to 2.4 ms. | It reads `/proc` only for a rank that has not yielded since the last look. |
| A dismissed launcher beside a worker, for 9 to 14 ms. | The janitor removes the ranks' shared memory, and an `rm` their working folder. That one must not outlive the run, since it may work in the output folder. |

The check itself could also explain it. It read each thread's CPU time and state in turn, and such a round took up to 0.26 s on crowded CPUs. So it could count work that a thread had done before the other one woke. It now counts only CPU time during which both were runnable. `tests/faults/test_observers.py` shows the difference.

No garbage collection ran in those threads, which was our first guess.

**Test.** `test_a_task_never_finds_a_rank_or_its_launcher_at_work` in `tests/worker/test_runnable_threads.py`, for the first two.

**Still open.** A launcher that looks at ranks which never yield, or kills its ranks, and a thread that mends a link, hold no core for their millisecond. Stopping a rank for that time would interrupt the user's system calls. `test_a_launcher_does_no_work_beside_a_rank_that_never_yields` shows the first, and is expected to fail.
