# Lending a rank's core

## The problem

A gang and its analysis took turns. In [the main job](where-the-time-goes.md), ranks waited for each other during 0.20 of a script's time on one machine, and during 0.48 of `md`'s on 128.
No task could use that, since a task that had begun could not be stopped. For the same reason a turn waited for the longest task on any node: 0.09 of the time on 128 machines.

## Options

| Option | Outcome |
|---|---|
| The analysis at idle priority, under ranks that nap | Two threads are runnable on a core, which breaks P4. [Measured earlier](gang-cores.md). |
| The rank stops and continues the worker with `SIGSTOP` | It stops all threads, but it may strike under the board's lock. The rank's own wake-up would also have to preempt the task, and each stop signals the fork server. Not built. |
| Tasks call a function at which they may be suspended | Users' code and libraries never would. Not built. |
| **The worker sleeps in a signal's handler, and its own timer ends each loan** | Chosen. It is how ranks on one core already pass their baton. |

## The design

Each core has a *gate* in shared memory (`board/gate.h`). A worker of a gang's run sleeps there, and not on its socket, so even a new request wakes it only when it has the core.

- **A turn takes its cores at once.** It becomes their *host*, and the tasks on them become *guests*. The launcher signals those, and each rank begins when its guest sleeps. After the turn, they go on where they were.
- **A rank lends in `sched_yield`,** which MPI and `md` call in every wait. After 50 µs it wakes the guest and sleeps. The guest's timer returns the core after a quarter of the wait so far, within 100 to 200 µs, and the rank polls for 5 µs.
  Nothing tells us when MPI's message comes, so polling is the only way that works for any library. A message waits for half a loan on average.
- **Guests move to where the waits are.** A rank without a guest runs one that has stood still for 5 ms. Otherwise the busiest rank's guest would hold up its result for the whole step.
- **No guest is suspended under the board's lock.** The handler tries again 50 µs later.
- **A task with threads or child processes is not suspended,** since they would run on. It keeps the core until it ends, and the gang takes turns from then on.
- **In the core table** the turn holds a second row of each core, and guests do not count as running. Their suspended time is taken out of their costs and ages, or the node would seem slow and the task hung.

**When the next turn begins.** If the ranks waited for over 3% of the last turn, it begins once the analysis of the step *before* that is done. So each analysis gets one step's waits, and its rest gets all cores in the pause after them, where the next analysis fills its tail.
A result then comes up to a step late. That is the price of filling waits that are spread over a step. With fewer waits the gang pauses as before, but no longer waits for the last long tasks.
A gang hosts only under `auto`, alone on its node, and not while a result is overdue after a recovery.

**Strangers.** A waiting rank yields now and then, for the node's services. After a yield that took over 0.5 ms, it makes none for 50 times as long. Beside a stranger with a fifth of one of three small nodes, that raised `md` from 0.22 to 0.59 of the ideal, in one run.

## Measured

MEASURED
