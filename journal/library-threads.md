# More runnable threads than cores

## The problem

With wide BLAS tasks among ordinary ones, about 1 sample of `/proc` in 100 showed more runnable worker threads than cores.
Mostly it was one more, and once in a run 16 on 4 cores.

A scan of `/proc` is not atomic, and cannot say why a thread is awake. So we counted exactly, from the scheduler's own events
(`perf record -k mono -e sched:sched_switch,sched:sched_wakeup,sched:sched_wakeup_new,sched:sched_process_fork,sched:sched_process_exit`),
and matched them with the times at which tasks began and ended. The load was one node of 4 cores on a busy VM, and 100 steps of one wide
and ten ordinary `numpy.dot` tasks: about 8 s. Three runs each:

| Time above 4 runnable threads | Before | After |
|---|---|---|
| A core changes hands | 119 to 286 ms, up to 7 threads | 0 |
| Workers start | 1 to 7 ms, up to 7 threads | 3 to 21 ms, 5 threads |
| Workers are killed | 9 to 11 ms, 18 threads | 8 to 14 ms, 18 threads |

A pool's threads outlived their task only in a fourth run, with SciPy and other load on the cores: 0.2 ms, 6 threads.
LAMMPS (6,912 atoms, 30 steps) had 0.08 ms with 5 threads before and 0.03 ms after, at a fork, besides its end.

## The causes

| Cause | Change |
|---|---|
| A worker's reply wakes the agent, which preempts it before it sleeps. The agent gives the row to another worker, and the first can wait a whole slice. | The row is free only when `/proc` says that its worker sleeps. If the agent is on that CPU, it yields. After 0.2 ms it looks again by a timer: 0.3 to 3% of replies. |
| Linux wakes a process that is in `recv` on a Unix socket whenever its peer reads. | Workers wait in `poll`. |
| The answer to a slab order woke a worker that had no row. | It goes with the next task. |
| Two workers for each core were forked at once, without rows. | Each is forked for its first task, on that task's row. |
| A thread of OpenBLAS reports its work done, yields, and only then sleeps. We pinned all of them to one core at that moment. Raising the limit also starts a pool, and NumPy and SciPy have one each. | A wide task waits for those threads to sleep, after each pool starts and at its end. |
| Limits were put back as they had been, which misses a library that the task itself loaded and widened. | All go to 1. The second search for libraries costs a wide task 1.4 ms. |

**Wrong guesses.** We expected spinning pools, or pools that start at the machine's width. `blas_server.c` of OpenBLAS shows that
`OPENBLAS_THREAD_TIMEOUT=4` leaves a spin of 16 cycles, and that a pool grows only to the limit that is set. Nearly all of the excess
had nothing to do with BLAS. Nor was it an artefact of the scan.

## What it costs

Steps a second, in alternating runs:

| Load | Before | After |
|---|---|---|
| 1 ms tasks, opening the worker's `stat` file for each reply (42 µs), 5 runs | 36.4 | 35.2 |
| The same, with the file kept open (23 µs), 6 runs. Kept. | 35.1 | 35.5 |
| 10 ms tasks, 5 runs | 7.25 | 7.25 |

A wide task on 3 cores took 79 ms before and after, against 133 to 161 ms on one.

## What is left

- **The end of a run.** Linux ends a killed thread by scheduling it, so every worker and pool thread is runnable once: 18 threads, or 27 with SciPy,
  for 8 to 34 ms. Killing workers in turn would lower the peak. It would leave the kernel the same work, and let a cancelled task run on. Not tried.
- **The fork server** is one thread more while it loads or forks. Loading can take seconds. On a row it would take a whole core from the
  runs that are there, so it counts as overhead, like the agent.
