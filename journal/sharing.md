# Sharing nodes among runs

## The problem

The first queue (2247299) handed out whole nodes by head count, up to one for each partition, and split a
shared node evenly. It never looked at what a run can fill. On the crowd benchmark (40 users, 32 × 16 virtual cores,
sleeping tasks) a run of 4 narrow partitions could hold as many nodes as one with 200 ready tasks.

## The signal

Busy cores show that a run has too many, but a run with too few looks the same however hungry it is. That
needs probing: give a node, wait, look. Nodes already report their ready and running tasks, and that sum, a load
average, answers both questions at once. So shares are max-min fair in cores, capped by the load.

## What was tried

The machine that ran the real cluster was overloaded by other work. One build and seed gave 0.66 at a load
of 180 on 16 cores, and later builds 0.82 and 0.89 at 68 and 55. So the options were compared on the simulated cluster
(`python -m benchmarks.sharing.simulated crowd`), which runs the real controller and node cores, with one halo round
and no serial task. The figure is efficiency while work is waiting. Seed 1 is the hard one: its runs only just fill the cluster.

| Design | Seed 0 | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|---|
| Whole nodes by head count (2247299) | 0.913 | 0.837 | 0.932 | |
| Fair shares of the load (83a4e9e) | 0.964 | 0.918 | 0.965 | |
| The same, hungry runs on 1.2 times the nodes | | 0.904 | | |
| The same, on 1.5 times | | 0.905 | 0.959 | |
| The same, every run on 1.2 times | | 0.897 | | |
| Fair shares, evener rounding | 0.965 | 0.920 | 0.962 | 0.950 |
| + partitions placed by granted cores | | 0.924 | | |
| + that, and 1.5 times the nodes | | 0.914 | | |
| + that, and 2.2 times the nodes | | 0.943 | | |
| Evener rounding, and 0.8 of the load | 0.974 | 0.940 | 0.966 | 0.955 |
| Evener rounding, and 0.65 of the load | | 0.958 | | |
| **Evener rounding, and ready tasks counted half** | 0.972 | 0.925 | 0.965 | 0.955 |

The rows without a commit differ by a factor in `_size` or `_want`, or by one line in `Planner._capacity`.

My wrong guess was that overlap would help, since runs on one node fill each other's gaps. A little overlap hurts: a run
with some nodes shared and some not goes at the pace of the shared ones. It pays only when every node is shared, which
gives up packing and starts each program twice as often.

The real loss was that the load overstates a small run: its tasks come in bursts, so it idles on cores that a hungry run
could use. Planning for 0.8 of the load recovers that, also on the real cluster (0.916 against 0.886 for seed 1). But it is
unfair: beside two hungry users with over 200 cores each, a steady run that needs 32 got 14. Counting only the *ready* tasks
half leaves that run its 32, and keeps a part of the gain. I chose fairness, which is the promise.

Rounding came from looking at the dashboard: three equal users had 80, 48 and 64 cores. A share of 4.06 nodes
stayed at 5, and a move off a doubly booked node needed too large a gain.

## Bursts

With 40 runs of 1 to 128 partitions in four bursts, the simulated cluster reaches 0.91, 0.93 and 0.83 of the work bound. The queue needed no change for that.
In the last seed, a run that had been held to its fair share ends alone, and its own rounds fill under half of the cores for 12 s. Only favouring long runs would help, and fairness is the promise.

## What remains

Loading a program on a new node takes about half a second, and its partitions follow four steps later. A run in its last step
therefore wants nothing, so that its heirs load while it ends. I did not measure that rule alone.

A newcomer's first run starts at once behind 20 others, but its first result takes about 0.5 s longer than on an idle
cluster. The likely cause, not yet measured, is that between two dependent tasks its cores are lent to the other run's 0.3 s
tasks. The remedy would be in the core table: no long loans across runs from a run that has not published yet.

# One line for "why is my run slow?"

The first version read the nodes' last reports. They begin at zero and swing within a step, so a healthy run was told
to use more partitions. The verdict now rests on whole published steps. A busy disk is not a bottleneck by itself, and a
disk that really held the run back read under 80% busy. So the disk, the network and the analysis are blamed only when
latency ÷ step time shows that the simulation waits at the lag limit.

## The rules in full

| Rule | What the leader does |
|---|---|
| Demand | It counts a run's running tasks plus half of its ready ones, over whole steps of at least 4 s in all. At first it assumes four for each partition. The cap is the cores of as many nodes as the run may use. |
| Fair share | It gives all users equal numbers of cores, and passes on what one cannot use. It splits a user's share among that user's runs in the same way. Past use does not count. |
| Starting | It starts a user's runs in order: the first as soon as there is room, and a further one while the demand of the others is below 1.5 times the user's share. A user who is alone gets at least two at once. |
| Packing | It gives a run the fewest nodes that hold its share, so its cores can be off by about one node. It prefers empty nodes, larger ones for a run that is short of cores, and those with the memory that the run has used. It moves a run to less memory only if that is twice its use. |
| Growing | It gives idle nodes to runs that have shown a use for them, up to one for each partition. A gang gets [only those that make it faster](sizing-gangs.md). |
| Slow nodes | If the run's [policy](../docs/internals/architecture.md#moving-cores-and-work) moves work, it exchanges a node at under 35% of the median speed for an idle one. If none is idle, the run's other nodes take its partitions, memory permitting. |
| Giving back | A node's new run works there once its program has loaded. The old run's partitions leave within four steps, or a gang's within five, and nothing is computed twice. |
| After a fault | It returns a node that comes back to the runs that had lost it. For 30 s, or until the leader changes, it takes no node from them, except to keep `--nodes-max`. |
| A run that waits | After 30 s of [waiting for silent machines](../docs/reference/guarantees.md#when-a-run-waits-for-you) or a lost program, others get its cores until it goes on. |
| Within a node | It grants cores in proportion to the runs' shares. A run whose policy lends also borrows idle cores. While their owner is at work there, that excludes tasks that are unmeasured, or take over 0.25 s and over twice as long as the owner's. |

A user's further runs start only while the cluster is within half of its limits on memory and on the number of runs, which keeps room for other users. A run overtakes a first run that waits only if that one also fits beside it and all others that have overtaken it, so it is not delayed.

Once a run's tasks have run for 30 s and keep another run from starting a task, or from half of its cores on a node, the runs take turns of 30 s, on all their nodes at once. While a node of one core changes runs, that begins at 2 s, or four times the other run's tasks if that is more. Suspended tasks lose no work, and the time counts as `blocked tasks`.
