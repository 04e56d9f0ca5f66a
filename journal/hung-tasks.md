# Overdue tasks run twice

One blocked read stopped a run for good. No timeout can tell a hung task from a long one, but a second run can: tasks are pure.

- **Killing the worker and retrying** needs no change of the board, but kills long tasks, and waits for ever on a process in uninterruptible sleep. So `Board.relieve` hands a running short task to the agent, and its worker replies like any other.
- **The loser** is killed only if it is still overdue by the winner's time. A long task that loses to a faster node just ends.
- **A second run gets only an idle core.** A real hang soon idles the others. At first it could also queue, and then started when a peer's own long task ended, only to be killed. A peer now also refuses if its own tasks of that name took as long.
- **A hung task that nobody needs still holds a core.** Seed 8307 of `--sick` hung the only core of a node just before a recovery. Shipped tasks and those of earlier attempts are now raced too, for the proof alone.

One hang among 95 ms tasks delays a result by 4.3 s. Unfoldings are not raced.
At first the runtime's own tasks were not either, and 2 of some 1,000 seeds with a sick node stood still for good in the packing of a result. The winner now brings the result's receipt too.

**Spare runs kept earlier steps from their cores.** After a recovery, step 7's long task of the old attempt held a node's only core, and steps 5 and 6 had to be analysed again. They waited for as long as it ran.
A test of Slurm's takeover met this once in some ten runs. Two rivals could fill the other cores in the same way. So an overdue spare run of a later step now ends when the run's own work waits on its node.
Ending every old task at a recovery would be simpler, but the memo reuses those that finish, which matters when all tasks are long.

**Under `turns`, no node took a second run.** A node refused one while any of its tasks waited, also those of the program whose turn it was not (seed 911367 of `--sick`). Only tasks that may start count now.

## A run that leaves a single core

It had the same 30 s turns as the run that takes the node over, although its share lies elsewhere. Over 24 seeds, the new run got 1.6 to 3.0 of its 3 cores, and under 2 in six.
The leaving run's turn now ends after 10 s if the other's tasks are short, which gives 2.3 to 2.8. Each node counts from the grant that began the turn, so no clocks need agree.
