# Waiting for memory

**Problem.** The lag limit lets a node hold four unpublished snapshots. A run is admitted by the size that it declares, so when its snapshots grew to 80 MB
on nodes with 200 MB, and the analysis was slow, a task was refused its block and the run failed. Resuming failed at the same step.

| Design | Why not |
|---|---|
| Make the allocation wait | The task keeps its core, which the analysis may need in order to free the memory. |
| Put the refused task back | The refused task may be the oldest step's, while later steps hold the memory. Then nothing can go on. |
| Drop pieces that are on disk, and load them again | A second path for every piece, for a rare case. |
| **Forecast, and recover if the forecast was wrong** | Chosen. |

A node expects each piece to grow as much as it last did. It begins or loads a step only if that many snapshots fit, and one more for the program's other blocks.
The next step to publish is always allowed, so this cannot deadlock. The check is at each partition's start, not at the step's credit: the first four credits come
together, before any size is known.

The forecast knows nothing of scratch blocks or of other runs. If a task is refused memory in an attempt that has run ahead, the node asks for a recovery
and allows itself fewer steps. It tries one more after 128 steps, and waits twice as long after each failure. Only a task that does not fit alone fails the run.

## Tasks that feed a `for` loop

`repeat` posts a few rounds at a time, but an unrolled `x = advance(x, noise(i))` has every `noise` ready at once. Running deeper tasks first does not help while a second core is idle:
400 rounds of 4 MB failed on a node with 400 MB.

| Design | Verdict |
|---|---|
| The board holds tasks back when the arena fills | It follows the true sizes, but adds a test to every dispatch, and cannot tell which task will free memory. Not built. |
| Start every task as late as its depth allows | One long task that only the chain's end needs would no longer overlap with the chain. Not built. |
| **Each feeding task waits for the link that took the feed some rounds earlier** | Chosen. It needs nothing of the board, and adds about 13% to the unfolding of a long unrolled loop. |

## Flow control on the board

That left feeders with two readers, loops whose state comes late, and blocks for slower partitions. No bound that one node applies by itself is safe:
keys pair up in any order, so any task may be the one that all wait for.

| Design | Verdict |
|---|---|
| A fixed window of tasks for every partition | It takes the parallel tasks from programs that have memory enough. Not built. |
| A node releases a held task when it is idle | A node that waits for a slow neighbour is idle too, so it would release them all. Not built. |
| Release a name's held tasks as its blocks are freed | A later loop's blocks then hold the tasks of an earlier one. Not built. |
| A receiver tells its sender to pause | The link for that may have yet to open, and blocks arrive meanwhile. Not built. |
| **Only names whose blocks pile up get a window, and the leader widens it in a stall** | Chosen. `board/flow.pxi` has it. |

A partition's tasks in their declared order need what the same code needs under MPI, so a window in that order delays tasks and rarely stalls a run.
A stall takes a task that is declared after its reader, or blocks that are given out long before they can be read, as in a sweep or a transposition.
The leader has the second kind widened first, so that feeders elsewhere do not grow with it. Each widening hands out a quarter of the free memory, and lasts for the attempt.

Of the second kind, only the piles in a [knot of waits](bugs/stall-widens-other-piles.md) are widened, if there is one.

## The rule as built

In either kind of loop, tasks cannot fill a node's memory by running ahead of their readers. Once blocks that pile up take an eighth of the free memory,
a partition starts the tasks that make them in the order in which you declared them. From a fifth on, it also waits while what it has given to other partitions is unread.
So declare a task near the one that reads it. If the whole run waits for such a task, it gets more memory after about a second. That can happen a few times on each node, and again after a recovery.
If a node then runs out of memory, the run recovers once, and that node holds tasks back much sooner.
