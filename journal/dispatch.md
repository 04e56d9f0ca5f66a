# What a task costs, and who hands it out

## The problem

With 1 ms tasks on 4 × 4 cores, a ring ran at 0.66 and 26 neighbours at 0.53. The agent took 170 µs a task, and the
worker about as much. We had estimated 100 µs and 60 µs.

Driven in a loop with no I/O, the node's core took 25–35 µs a task (50 with 26 neighbours). In place it took
four times that, and 63–72% of the agent's time was in the interpreter. So the cost was Python on cold caches: about
400 µs for each wake-up, spread thinly over the whole path. No function had more than a tenth of it.

## First: keep the agent on the path, and make it cheaper

One run each unless noted, on 16 cores of a busy 32-vCPU VM. "MD" is an early demo with 1.2 ms tasks of seven outputs.

| Design | Result |
|---|---|
| Queue short tasks in the worker, and reply in batches (20dee5c) | 3.7 tasks a wake-up; MD 0.31 → 0.36 |
| Queue 12 ms, not 4 ms | 5 ms tasks with 26 neighbours 0.74 → 0.81; 1 ms tasks within noise |
| Order the next slab between tasks | Removes a round trip for each output over 256 KB. Kept. |
| Compile 13 modules of the agent with mypyc | MD 0.36, 0.35 → 0.38, 0.38; 40 s to build |
| Pin the agent to one core | Its CPU −20%, idle cores up: ring 0.737 → 0.747, and 20 ms tasks no better |
| Nap while every core has work queued (6e4baec) | Its CPU −5 to −27%, all lost again as idle cores: ring 0.727 → 0.694 |
| Dispatch after every message, not once a turn | MD 0.36 → 0.33 |
| No garbage collector; no holding of replies | Within noise |

The best of these (0fa6586) missed all six goals for small tasks, at 0.44 to 0.82. A queue in each worker had a second cost,
which a trace of MD showed: a border task that became ready waited behind up to 12 ms of others, so a hop between nodes took 2 to 5 ms.

**Wrong guesses.** We first blamed context switches, and batching alone changed nothing on the ring. We then expected compilation to
halve the cost, but most of it is allocation, message coding and the event loop, which mypyc does not touch.

## Then: take the agent off the path

We had put this off as "a second scheduler that the simulation cannot run". Three choices avoid that:

- **One tracker of dependences.** The board replaced the Python one, for long tasks, shipped tasks and `run_inline` too.
  The simulation's workers take tasks from the same compiled code, so its seeds cover shifts.
- **The board has no policy.** Python gives each task an order and each queue a few numbers: rows to keep, when to call the agent, and
  the priority of the agent's own first task. A shift is one item on a row of the core table, so the cap needs no new argument.
- **No repair.** A worker that dies under the lock leaves the board half changed. A robust mutex tells the next taker, the board is
  marked broken, and the run takes the one recovery path. The lock is held for a few microseconds a task, so this is rare.

Every process maps the boards at one address, so the code uses pointers and not offsets. It is Cython and not C, because half of it
reads Python's graphs. Freeing stays with the agent: a block counts its users, and the last one hands its extent back.

On 2 × 7 cores of the busy VM, one quick run each:

| | Before | After | The agent's share of all cores |
|---|---|---|---|
| Ring, 1 ms | 0.820 | 0.906 | 6.3% → 1.9% |
| 26 neighbours, 1 ms | 0.640 | 0.786, with 8% of the CPUs taken by others | 4.8% after |

A worker's own cost is now 110 µs a task with 28 inputs: 42 to unpickle the call and map its arrays, 14 to store, 24 to unfold.

### Which tasks are short

We meant it for tasks under 10 ms, and feared that longer ones would ship and lend worse without the agent's choice at each
boundary. They did not. A core no longer idles while the agent wakes, which is worth two points even with 20 ms tasks.
Quick runs on a quiet VM, with the limit at 10 ms and then 60 ms:

| `drift` (two runs) | `flip-5` | `spot` | `slow` | `spot-heavy` |
|---|---|---|---|---|
| 0.934, 0.932 → 0.955, 0.956 | 0.936 → 0.953 | 0.899 → 0.914 | 0.901 → 0.916 | 0.477 → 0.557 |

The limit is 0.1 s. Above that a hand-over costs under 0.3%, and the agent's view of each task is worth more.

### Halos through the agents

This and the next section were overtaken by `halo-path.md` and `replay.md`.

Blocks for other nodes still pass through two agents. With 26 neighbours and 24 partitions on a node, every task is on a border, and each
round of 4 ms is nearly a barrier. On 2 × 6 cores an agent then wakes 11 times a round, at 310 µs each, and sends 8 parcels.

| Design (26 neighbours, 1 ms, 2 × 6; runs that should agree differ by 0.03) | Efficiency |
|---|---|
| Blocks gather for 1 ms, or until few tasks are ready | 0.704, 0.707 |
| Imports addressed by source and looked up natively (048c53c) | 0.717 |
| **Blocks gather for 1 ms, or until a core has no next task** | 0.716 |
| The same with 4 ms | 0.728, 0.678, 0.684: the two nodes fall out of phase, and take turns |
| Also hold them while another short task is about to end (5d0f402), for 1, 2 or 3 ms | 0.684, 0.686, 0.580 |
| Wait 0.5 to 2 ms for a task before lending the core | 0.705 to 0.719 |

So fewer wake-ups do not repay later halos. Two things would help, and neither is built: workers that send halos themselves, which needs
TLS sessions in processes that run user code, and a row that passes from one program's worker to the other's without the agent.

### The step boundary

On 2 × 16 cores all 64 graphs of a node unfold together, and a trace shows every core waiting about 60 ms of a 0.8 s step
while the agent decodes and posts them one by one. We tried unfolding only as many at once as the agent can post, so that the other cores would
run analysis meanwhile (e7a60f1). Quick runs on a quiet VM, without and with it:

| | Ring, 1 ms | 26 neighbours, 5 ms | 26 neighbours, 1 ms |
|---|---|---|---|
| 2 × 16 | 0.827, 0.821 → 0.833, 0.841 | 0.854 → 0.856 | 0.656, 0.662 → 0.650, 0.655 |
| 4 × 6 | 0.844 → 0.836 | 0.857 → 0.825 | 0.634 → 0.625 |

It was taken out. The likely reason is that the analysis is needed to fill the waits for halos too, and there is only a fifth of it.
Unrolling `repeat` on the board, from one template, would shorten the boundary itself.

A longer wait before a worker gives its row back (5 ms), or a shorter one for parcels (0.2 ms), changed nothing on a small MD run (0.50 to 0.51).

## What review found

- An extent that was lent to a broken board was dropped at once, though a worker could still write to it. The arena could have given it to another run.
- A task kept the blocks that it only waited for (`after=`), which defeats the usual reason for such a dependence.

## The board's rules in full

- **Short tasks.** A task that is predicted to take under 0.1 s waits on the board. The agent leases a row of the core table to a worker for any number of such tasks, which the source calls a *shift*.
  The worker ends one task, fills in its outputs and takes the next task, without any message. A worker that finds no task stays awake for 5 ms, and keeps its row for 20 ms.
  When there are cores for all ready tasks, each goes to the core that made its first array. An idle worker whose core another thread has taken is passed over (`board/spinning.pxi`).
- **A task's inputs and outputs.** Compiled code makes the arrays over the arena, calls the task, and describes the arrays that it returns (`board/calls.pxi`, `values.pxi`). A returned array stays where it is if it lies in the task's own memory
  or in its inputs, begins at a multiple of 64 bytes, and would not keep a much larger array alive. Each row has a few spare extents, so an output seldom takes the lock.
  Each array from `lockstep.empty` is mapped far from all others, so that a write beside it faults (`board/apart.pxi`).
- **Who decides.** The agent sets the terms: which tasks are short, in which order they run, and how many rows each program should have. The board applies those terms whenever a task ends, so it does hold some policy.
  Under a policy that lends, it gives a free worker a task of the program that is further below its share of the rows, unless the other has a very brief task, such as a join (`board/ready.pxi`).
- **When the agent wakes.** It is woken only for a long task, a finished graph, a link to open, or a queue that could fill another row or is running dry.
- **Halos.** A link joins the boards of two nodes, in one direction. Its two threads live in the agents' processes, but run compiled code without Python's global lock.
  A worker that has made a block runs the sending thread on its own core, and an idle worker does the same for a receiving thread whose socket has bytes (`board/bell.h`).
  A link that falls behind opens extra links to the same node, up to one for every four of its node's cores.
- **Sums.** The tasks of `allsum` are done under the lock by whoever makes them ready, if their inputs are floats or small arrays of floats (`board/sums.pxi`). A worker does any others, with the same result.
- **Loops.** The body of a `repeat` is on the board only once. Each turn of the loop is posted from it when a task of the turn before ends, and at most four turns beyond the oldest unfinished task.
- **Flow control.** The board counts the live blocks of each task name and partition. Where they pile up and memory is short, such tasks start only among their partition's first unfinished ones,
  and a node stops acknowledging such blocks from another (`board/flow.pxi`). If the whole run then stands still, the leader finds the partitions that wait for each other (`protocol/knots.py`), and has the nodes allow those more.
- **Links.** A link between two boards or two agents numbers what it sends, and keeps that until a receipt covers it. If its connection ends, or no receipt comes, it dials again and sends the rest (`net/resending.py`, `board/links.pxi`).
  It *breaks* only if the other process is gone, its machine is silent, or eight connections in a row bring nothing through.
