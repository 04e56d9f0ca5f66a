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
- **Only [bundled tasks](suspending-tasks.md#only-bundled-tasks-are-suspended) are guests.** One with threads or child processes keeps the core until it ends, since they would run on, and the gang takes turns from then on. A rank that waits for it is not taken to hang.
  A thread that an earlier task has left does not count while its CPU time stands still. Reading each thread's state would be exact, and cost 10 µs a thread in every loan.
- **Before a run is stopped for another,** the agent bars further loans and waits for the present ones. A guest that is stopped under the board's lock would cost a recovery.
- **In the core table** the turn holds a second row of each core, and guests do not count as running. Their suspended time, which the gates count, is taken out of their costs and ages, or the node would seem slow and the task hung.

**When the next turn begins.** If the ranks waited for over 3% of the last turn, it begins once the analysis of the step *before* that is done. So each analysis gets one step's waits, and its rest gets all cores in the pause after them, where the next analysis fills its tail.
A gang that [mostly waits](pacing-a-gang.md#the-rules) makes no such pause. A result otherwise comes up to a step late. That is the price of filling waits that are spread over a step. With fewer waits the gang pauses as before, but no longer waits for the last long tasks.
Without waits no new guest begins, and a gang that makes no pauses does not host: its guests stood still for whole steps, which made simulated steps of 0.2 s 10% slower.
A gang hosts only under `auto`, alone on its node, and not while a result is overdue after a recovery.

A node whose waits could serve more tasks than it has asks other nodes for theirs.

**Strangers.** A waiting rank yields now and then, for the node's services. After a yield that took over 0.5 ms, a node's ranks [yield only together](strangers.md).

## Measured

`python -m benchmarks.main_job script:auto file:auto --phase-steps 2 --timesteps 250 --pixels 400000`, on 2 × 16 quiet cores, in turn with 0.9.1. That is **half the main job's work in a step, for 8 of its 14 steps**. The rarer yields are included.

| | 0.9.1 | With lending (e55ac3af) |
|---|---|---|
| The script: steps an hour | 526, 551, 553 | 604, 617, 623 |
| Its ranks wait, and its cores idle for a task | 0.19, and 0.10 | 0.10, and 0.03 |
| Its longest gap, s | 8.7, 8.7, 8.6 | 10.0, 8.9, 9.1 |
| The run file: steps an hour | 657, 702, 689 | 705, 715, 696 |
| Its longest gap, s | 8.5, 10.1, 13.5 | 13.6, 8.9, 8.1 |

**The script gains 12%. The run file's 2% are within the noise.** `md` waits for only 0.05 of its time on one machine.
The same work took about 8% more CPU time in the simulation and 15% in the analysis, probably from the switches and from sharing caches. So the useful share, which rose from 0.67 to 0.84 for the script, flatters the gain.
Part of that was the rank's own cost of a loan, which now counts as waiting.

The script's remaining waits come mostly with drops, when it has more of them than analysis. [Another entry](pacing-a-gang.md) is about separate machines, where the waits are longest.

Against 0.9.2, with all of this as it was merged, the run file made 716, 720 and 722 steps an hour in place of 606, 645 and 662, and its useful share rose from 0.78 to 0.87. The table shows why it still idles for 0.05 in `wait_task`.
The renderer has tasks of 2 s, which hardly get on in waits of 0.04. The pause must then last until they end, and the next analysis has too little work to fill the other cores.

**A loan** in a long wait keeps the rank away for 229 µs, and one in a hundred for over 260 to 274 (`python -m benchmarks.gang.loans`, three runs). The task gets 0.71 to 0.80 of what it would do alone.
So a message waits about 115 µs on average, and the goal of 100 µs is missed for the worst.

**A wrong guess.** The run file's cores still idle for a task during 0.05 of the time, which is about one core in 16. We blamed the spare core, and launched `md` without one.
That gave 649, 688 and 698 steps an hour against 638, 668 and 699, on a busier host, and as much idling. So it has no proven gain here. It stays because of [the 128 machines](where-the-time-goes.md), where the spare was one core in seven.

**Against the ideal peer,** with LAMMPS's own kernels on 4 × 8 quiet cores, a script has 0.99, and 1.03 with half its ranks idle, or 0.93 and 0.92 with the start. That is one run of six steps each.
The second misses its goal of 1.1. Its ranks still wait for 0.49 of the time, and its analysis is only 0.13.

## Open

- The lengths of the wait and the loan are first guesses. A rank that knew the word or socket that it waits for could let the guest's handler look at it, and spare most switches.
- An analysis with round trips through a node whose ranks never wait gets on only in the pauses, where long tasks of the next step go first. The files of a working folder add such trips. On two nodes of one core, a rank then lent in 4 of 21 steps. A gang that [mostly waits](pacing-a-gang.md#measured), as that one does, no longer pauses for them.
- Ranks that share a core do not lend, and neither do programs that a rank has started with `execute`.

## What a user sees

Under `auto`, on a node that no other run shares, a rank that waits lends its core to the bundled analysis of the step before, and has it back within about 0.25 ms. The rest of that analysis runs between two steps, so a result can be a step late. If the ranks lend over 0.4 of their time, only the lag limit stops them.
Lending stops once a task has had threads or child processes, and the node's log says so. Time in `sched_yield`, where MPI waits, does not count as useful.
If the ranks leave a core on each node, steps of under 2 s follow each other without a pause while the analysis keeps up.
