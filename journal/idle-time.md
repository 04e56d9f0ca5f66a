# Where the cores' time goes

Release 0.2.0 knew how much time went into tasks, and guessed at the rest from step costs and a few thresholds. It said
"too few tasks are ready" for a slow network, for a shared core and for LAMMPS. It named a hot partition in a uniform melt,
because partition 0 also ends the analysis. Nobody could say which loss to remove first, either.

Now each core-second has one use (`protocol/uses.py`), and the verdict is the largest of them.

## What an idle core waits for

| Option | Verdict |
|---|---|
| Sample the blocked tasks at each report | Not built. A wait between 1 ms tasks is far shorter than a report's 0.5 s, and each look walks the graphs under the lock. |
| Charge each row's wait to the next task that it gets | Not built. Free rows are reused last in, first out, so with one partition on four cores three rows never get a task. |
| Gather the node's idle time, and charge it when any task becomes ready | Not built. A chain of analysis tasks on one core would take the blame for a late halo that idles all the others. |
| The same, but only the program that could fill the cores counts | Chosen. That is the simulation, and at the lag limit the analysis. |

The number of busy rows changes only under the board's lock, so the board reads the clock as the lock is taken, and the
sum is exact. When a task's end or a block's arrival makes a task ready, the gathered time goes to that task's name and
partition, or to the block's sender. A task that readies nothing explains nothing. The agent says which program counts, and
takes the time itself while the limit is a disk, a copy or the leader. In the seeded simulation the board gets the simulated clock.

## A late halo: the peer, or the network?

Each block carries the time at which it could have left, by the sender's clock. The clocks are not synchronised. The
receiver takes the quickest delivery that it has seen to be half of TCP's least round trip, and that gives the offset. The
minimum rises by 100 µs a second, to follow drift. Time in the outbox, in the socket's buffer and in TLS thus counts as the network's.
The sender's time in `write` alone would miss both latency and blocks that fit in the socket's buffer.

## From waits to causes

Most of a large run's idle time is "another node was late", which explains nothing. Following each wait back through the
graph would need every node's events in one place. The leader compares accounts instead. The node that waits least for others sets the
pace. Every other node's extra waiting is shared out over the uses of which that node has more. That is linear in the nodes: 30 ms for a
thousand, once in 0.7 s at most. Waits that even that node has stay as they are, and are named as such.

A wait for a task is shared with what made the task longer: the worker's overhead, the services, other processes. Without that,
near-empty tasks would be blamed for the runtime's work around them.

The largest loss is not always the limit. A run that keeps waiting for its copies has slack everywhere else, so saving is named
as soon as it takes a fifth of the time.

## Advice, and following it

Naming the largest use was not enough. On real `md` runs the line said "use longer tasks, or fewer partitions" in nearly every case, and "too few partitions" for a run whose
32 domains filled its 16 cores. Neither names a key that would help, and a LAMMPS script has no partitions to choose. In the demo the verdict changed eight times, as the efficiency crossed 80% and back.

| Problem | Options | Chosen |
|---|---|---|
| The leader knows no program's keys | The client rewrites the line; the leader knows the bundled programs; the program words its remedies | The last. It is a few texts in the run's record, so every viewer shows the same line, and a researcher's program can do the same. |
| How many tasks can run at once? | The partitions; tasks ÷ rounds; the most tasks of one name, round and depth | The last, counted as a graph is packed. For `md` it is exactly the domains. The second counts the rounds of a global sum too. |
| More tasks, or fewer? | Whichever of waits and overhead is larger; a model | A model: doubling the tasks doubles the overhead and halves the waits. The first rule has no answer "leave it", which is the right one for the defaults. |
| Steadiness | A longer window; hysteresis | Both: up to six periods, and a cause keeps its place until another is 1.4 times as large. |

The model came from Tersoff at 1,200 atoms a core on 2 × 8 cores, which took 7.1, 5.1, 4.3 and 15.1 ms a timestep with 8, 16, 32 and 256 domains.

`python -m benchmarks.advice` reads the line as a user would, and does what it says. These are single runs on 2 × 8 cores, with LAMMPS's own code for the pair styles. In each, one verdict stood for all of the 3 s that it was watched.

| Run | Verdict | Advice | Promised | Gained |
|---|---|---|---|---|
| Tersoff and EAM at 1,200 atoms a core | short tasks | None | | |
| Tersoff with 8 domains | too few tasks | `domains = 32` | 1.5 | 1.6 |
| With 256 domains | too many tasks | `domains = 32` | 1.4 | 3.7 |
| With one timestep a step | short steps | 10 times the timesteps | 3.4 | 5.6 |
| A melt of a million atoms, one timestep a step | short steps | The same | 2.2 | 4.7 |
| SNAP clusters in vacuum | simulation-bound | None | | |
| The same with 8 domains | too few tasks | `domains = 64` | 2.3 | 3.7 |
| A spread script, 5 timesteps a step | short steps | 10 times the timesteps | 1.8 | 1.7 |
| A script that stays on one node | wide task | Change what keeps it there | 4.0 | 2.1 |
| Two like runs on one cluster | simulation-bound | None | | 1.5 alone |
| Two busy processes on each core of one node | slow node | End them | 1.7 | 2.4 |
| An fsync of 0.3 s | disk-bound | 7 times the timesteps | 3.4 | 3.3 |
| 200 Mbit/s, one timestep a step | network-bound, for copies | 26 times the timesteps | 12.5 | 5.9, and then its halos were the limit |
| 200 Mbit/s, 200 timesteps a step | network-bound, for halos | A faster network | 8.3 | 5.0, against the first row |

With the vectorised Tersoff, 256 domains were promised 1.4 and gained 5.8, and one timestep a step 3.9 and 6.9. Its 8 domains were told to stay as they were.
We tried letting the model advise one task a core as well. It then promised 1.2 for 16 domains, and the run gained 0.95, so we took that out again.

The two slow networks ran in a network namespace whose loopback device had a token bucket. The estimates are rough, because the account cannot see inside a task: small domains repeat work on ghosts,
and a step's first and last timesteps cost more than the others. We first called the gain of removing a cause "up to", and the slow node exceeded that, so every gain is now "about".

## What it costs

Thread CPU time, on a busy machine:

| | Before | After |
|---|---|---|
| Taking and ending a task on the board, best of 99 runs of 96,000 tasks | 0.64 µs | 0.73 µs |
| One turn of the agent | | 5 µs more |
| One report, twice a second | | 33 µs more on the node, 4 µs on the leader |

So a 1 ms task pays a hundredth of a percent. In the simulation the uses add up to cores times time within 3%, under three policies. On a
real melt of 108,000 atoms on 2 × 2 cores they came to 49.0 of 49.8 core-seconds, before the last report was sent along with the last step.

## What was wrong at first

- **A credit looked like unfolding.** Far from a hot partition, some of a node's partitions were at the lag limit while others waited for halos. The
  node was not held back as a whole, so the next graph to be posted took the blame: 40% of the lost time. A credit now explains the wait that it ends.
- **A slow node blamed the fast ones.** Once it has shed its work, it waits for them, and they set the pace. Its share fell to 55%. Its waits now count as its own.
- **A node that only held copies counted one idle core**, by the rule that lets a run wait for its turn on a shared core. The test of shared cores
  passed by that mistake, while the queue had given each run a node of its own.
- **A hot spot of two partitions was not named**, since neither had most of the waits. All hot partitions now count together.
- **A slow network was called a slow disk.** The two vaults' meters both read zero, and the tie went to the disk. The partner's disk now has to show in its meter or in its own waits.
- **A node that only seemed slow took the blame for a serial analysis.** Its waits counted as work that it had shed. They now do so only if the node that sets the pace is full.
- **The demo went back and forth between `short tasks` and `overhead-bound`.** Hysteresis cannot help when a cause changes its name. They have the same remedy, none, and are now one cause.
- **The services were one use.** In the melt above they took 4.6 core-seconds from tasks, and the advice was to make tasks longer. Of their
  8.1 s of CPU, 3.3 were the vault's and 2.9 the links', on which the length of tasks has no bearing.

## What it cannot tell

- The kernel does not say who preempted a task. The services are charged up to the CPU time that they used, which is too much if they ran on idle cores
  while a stranger took the busy ones.
- A wide task that is preempted looks like one that leaves its cores unused. One whose threads spin looks fully busy.
- When a different node's disk is last in each step, part of the wait stays under `publishing`. With random write times on four simulated nodes, the disk got 66% to 94%.

## The status line in full

The line comes from [what each core-second went to](../docs/reference/output.md#where-the-time-went) in three to six steps, and at least two seconds. *Lost time* is that outside the program's own code. A wait for another node counts under whatever that node was doing.

- Below an efficiency of 80%, it names the largest cause, or waits for saving if they take a fifth of all time. A cause stays until another is 1.4 times as large, or the efficiency reaches 85%.
- It also names a measurement, view or function that takes a fifth of the computing time.
- A gain is an estimate, in simulated time an hour. In [trials](idle-time.md#advice-and-following-it) the real one was between half and four times that. `no one change would gain much` means that none is expected to gain a tenth, usually because the system is small for its cores.
- A remedy names a key of the run file, or has [your program's words](../docs/reference/programs.md#reference). A change outside `[analysis]` needs a new run, which can [start from a kept snapshot](../docs/reference/md.md#exporting-and-branching).

| The line says | It means |
|---|---|
| `compute-bound`, `simulation-bound, with`, `analysis-bound, with` | The cores are busy. Only more cores or less work would help. |
| `too few partitions` | Cores wait, and the run has fewer partitions than nodes. |
| `small system` | The gang already has all the ranks that it can use. |
| `too few tasks`, `too many tasks` | With more tasks side by side, cores would wait less. With fewer, the runtime would have less work. |
| `short tasks`, `short steps` | The runtime's work around each task, or each step, is the limit. |
| `hot partition` | Cores wait for a partition that costs at least twice the mean of the others. |
| `serial task` | Cores wait for a task that only one of the node's partitions has. |
| `wide task` | A [threaded task](../docs/reference/programs.md#threaded-code) leaves cores unused. |
| `uneven load` | Nodes wait for one that has more work. |
| `dependences` | Tasks wait for each other, and no single one is to blame. |
| `analysis-bound: the simulation waits` | It is at the lag limit, or waits for a node that is busy with the analysis. |
| `memory-bound` | The node has room for only one snapshot, so the simulation and the analysis take turns. |
| `network-bound` | Cores wait for that node's halos or second copies. |
| `disk-bound` | The next result waits for that node's disk, or its check of the input files. |
| `publishing` | The next result waits for a different node in each step, or for the leader. |
| `unfolding` | The time goes to `simulate` and `analyse`, which declare the tasks. |
| `halos: sending`, `saving` | That work takes CPU time from the tasks. |
| `blocked tasks` | Tasks hold their cores while they wait for a file, a lock or `time.sleep`. |
| `slow node` | The node has under 70% of the others' speed, or under half of their clock. This cause is named at any efficiency. |
| `other processes`, `overloaded` | Something else uses most nodes' CPUs. With the second, even their reports are late. |
| `shared cores` | The node has more runs than cores, or another run is slow to give cores back. |
| `loading the program` | A new node is still loading it. |
| `policy P leaves cores idle` | The [policy](../docs/internals/architecture.md#moving-cores-and-work) keeps ready tasks from free cores. |
| `held to its fair share` | It could use more cores, but other runs want them. |
