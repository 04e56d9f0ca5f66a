# Placement: compact regions, and moves within one step

[Rates](rates.md) later replaced the ways of cutting anew and the gates on moves that are described here. The regions, the repair after a loss and the early moves stand.

## Consecutive numbers made slabs

The leader knew only partition numbers, and gave each node a run of them. On a grid that is a thin slab. The leader cannot be
sent the graph: 65,536 partitions with 26 neighbours are 3.4 MB, and a ledger request holds 1.5.

The table gives the faces that leave a node, as a mean, with even costs.

| Grid, nodes | Consecutive numbers | Bisection of the grid | A METIS order, cut into runs |
|---|---|---|---|
| 10 × 10 × 9, 16 | 142 | 100 | 101 |
| 10 × 10 × 9, 11 | 199 | 128 | 152 |
| 32³, 512 | 192 | 96 | 100 |
| 32³, 500 | 201 | 109 | 127 |
| 64 × 32 × 32, 1,000 | 201 | 109 | 128 |
| 40 × 40, 7 | 83 | 64 | 92 |

We kept both. A `Grid` costs the record three numbers, and the leader bisects it for the nodes and costs that it really has. Any other graph
is ordered once by the client, which takes 5 s for 65,536 partitions, and costs two bytes for each. That order suits powers of two best,
and in the last row it loses to a numbering that was good already. The first layout of the largest grid takes the leader 0.17 s, and a full refit 0.36 s.

A melt of 778,000 atoms on the first row's grid and nodes sent 2.74 GB over the loopback device in 100 timesteps with slabs, and 2.01 GB with bricks.
Both figures include the second copies, and the results were identical. The price is more links: 11 peers against 5 there, and 26 against 8 at 512 nodes.

**Wrong guess:** that recutting only the nodes that are out of balance always moves less. When 16 of 512 nodes came back, it moved 12,631 partitions and left one
node 196 faces. Cutting everything anew moved 1,024 and restored the bricks, since the same costs give the same cuts. The leader now tries both.

Levelling, which moves one partition at a time, demanded a gain of 2% from each. With 56 even partitions on a node none could give that. A few nodes with such fine partitions are now bisected too.

## What bricks cost under a hot spot

`nodes-64-spot` fell from 0.917 to 0.874, in three alternating runs each on 32 vCPUs (93c67b4 against 265d1bd). To find out why, we took one change out at a time, on VMs of 8 vCPUs.
There 0.2.0 gave 0.84 to 0.89, and the new code 0.78 to 0.88, with less on VMs whose CPUs waited for the host.

| Taken out | Efficiency, one run each |
|---|---|
| Late placement | 0.80 |
| The stop on shipping from a congested node | 0.78 |
| Bricks, so that nodes have slabs again | 0.83 and 0.87 |
| Bricks and late placement | 0.89 |

Three more runs passed a limit of 105 s, one of them with slabs. So it is mostly the bricks. No partition moved in any finished run, and the cores waited longer for tasks and halos.
Each node has more peers, and links took twice the CPU time. The hot plane also covers twice as many nodes, which may leave each with fewer idle nodes to ship to. We have not told these two apart.
We kept bricks, since they cut real MD's traffic by a quarter, and the network was its limit on separate machines.

## After a loss

A lost node's partitions went whole to its partner, which then had double work. They now go to the nodes around the hole, one partition or about 4% more
for each, as small bricks. With 16 of 512 nodes lost, the fullest node has 9 partitions in place of 16, and the mean node has 28 peers in place of 26.

The gain is smaller than we expected, because shipping had hidden most of it. In the simulation, with 40 nodes and 3 s steps, the first gap in results after
losing 8 nodes fell from 9.8 to 8.1 s. After losing one it was 8.3 and 8.5 s. Seven steps took the same time either way. That program ships cheaply, and we did not measure one that does not.

## A move must pay

On 16 virtual machines a uniform melt moved up to 766 partitions in 14 steps, and its steps took 3.5 to 4.3 s against 2.6 s without moves. The machines were
noisy, so costs looked uneven. But the nodes were idle 70% of the time, waiting for the network, which each move loaded further.

`payoff.py` now takes the time that a move would save the fullest node, and weighs it by the square of the share of the step for which that node works.
The outcome must be 5% of a step, and repay the bytes in ten steps. The square is a judgement: without a weight, mere noise on such nodes would set off a move,
and a hard limit on idleness would block a cloud of atoms whose fullest node works half the time.

That was not enough. On those machines one later run of the melt still moved 406 partitions in 9 steps, and a uniform SNAP run on 64 moved 2,407 of 5,202 in 16.
We have not found the cause. One suspect is a node's speed, of which the gate takes the latest reading: a brief dip makes that node look both full and busy.

## Four steps late

A layout travelled with the credit for its step, four steps beyond the last published one. The new owner then waited until the piece was on both disks,
had it copied to its own, and read it back. Both followed from one fact: the owner of a partition was also its first holder, and a recovery must know
the holders of every step that may be saved, even from an old record.

| Option | Outcome |
|---|---|
| Change owner and holders two steps after the last saved one | The model check finds a saved step that a recovery leaves out: an older record asks the old holders, and they truthfully deny it. |
| Let each node promise not to begin a step, and change at the latest of those | It needs two commits and an answer from every node, and acts no sooner, since costs are known only when a step is saved. Not built. |
| Hand over between two nodes, and forward the halos | It needs no agreement, but puts a second hop into every round. Not built. |
| **Change the owner early, and the holders as late as before** | Chosen. |

The commit that saves step n places step n + 2, while step n + 1 runs. The old owner sends the piece and the carried state from memory. Until the holders
change too, the new owner sends its pieces to both old holders, which costs one more transfer for up to three steps. A recovery never asks who computed a step, so its proofs stand as they were.

One rule had to be carried across. A piece goes to its second holder only when the piece before it is on both, and that used to follow from the wait.
Now the old owner says so in a message. The record's `saved` says it too, but alone it would stop the saving whenever no leader is alive.

A late layout keeps the simulation within two steps of the last saved one. So the leader places late only where steps take 2 s of work, or 0.1 s if
partitions have lately moved. A node that is 40% over the mean is relieved after one step, not two.

These efficiencies are simulated, on 8 × 3 cores with shipping off, one run each. Both columns hand over from memory.

| Load | Four steps ahead | Two after the saved step |
|---|---|---|
| A spot creeps by one partition in two steps | 0.594 | 0.699 |
| It jumps every eight steps | 0.654 | 0.699 |
| The same with steps of 0.6 s | 0.634 | 0.645 |
| A spot of three partitions, each a node's whole share | 0.783 | 0.779 |
| One node at a tenth of its speed, 20 steps | 0.361 | 0.429 |
| Random costs in each step | 0.945 | 0.938 |

**Wrong guess:** that this would save three steps. A simulation that is the bottleneck is only one step ahead of what is published, so the old rule was in effect three steps late, and the new one is two.

### With real processes

Each figure is one run of 60 steps on a 32-vCPU machine, and the two runs of a row alternated. Their digests were equal.

| Load, seed | Before | After | |
|---|---|---|---|
| `spot-heavy`, 20 | 0.610 | 0.726 | Release 0.2.0 against a7e86d1, which has other changes too |
| `spot`, 20 | 0.941 | 0.940 | The same. Median latency 0.63 and 0.68 s |
| `zipf`, 20 | 0.950 | 0.950 | The same. Median latency 0.71 and 0.69 s |
| `spot-heavy`, 22 | 0.589 | 0.659 | This change alone (e98dd02 against a7e86d1), on a host with other load |
| `spot-heavy`, 20 | 0.547 | 0.543 | Only the handover from memory, with layouts as late as before, on that host |

On that host both runs of seed 21 passed their limit of 70 s, with 50 and 58 steps published.

**Wrong guess:** that the way through the disks was a large part of the loss. Alone, the handover gains nothing here, where the disks are in memory.
It is what lets the owner change before the holders do. Of the cores in the first row, 9% wait for halos, 8% save snapshots and 4% run the agents, which also carry the shipped inputs.
The goal of 0.88 needs cheaper saving, and inputs that stay at the thief.

With one node at a tenth of its speed and pieces too large to ship (`benchmarks/control`, 16 simulated nodes of 8 cores), a run publishes 17 steps in 150 s, against 4 in 0.2.0 and 50 without the fault.
It still has only one in its first minute, because a step that has begun stays where it is.

## What the model check found

`tests/simulation/test_move_model.py` goes through 240,912 states, and in each runs the real search for every set of silent, restarted and emptied nodes.
Its first finding was in the old code. A step that had never been computed counted as destroyed, which fails the run, if its holders had restarted and the next step's
holder was silent after a move. Silence was taken for a sign that the next step was saved. Only two copies of the same partition's next piece count now.

## A move, step by step

A move changes a partition's owner first, and its holders later:

| When | What happens |
|---|---|
| Step n is saved. | The leader now knows what each partition cost, and commits the owners of step n + 2. Step n + 1 is running meanwhile, so no node waits for the decision. |
| The old owner finishes step n + 1. | It sends the piece, and later the carried state, from its memory to the new owner (`node/core/replication/migration.py`). |
| The new owner finishes a step. | It sends the piece to the old holders. The second holder gets it only once the piece of the step before is on both. |
| The run reaches the first step that had no credit when the move was decided. | The new owner and its partner become the holders. |

So the holders of a step never change once the step has its credit, and a recovery does not need to know which node computed it.
If a step has under 2 s of work, the leader commits its owners earlier, together with its credit, which lets the simulation run further ahead of the saving.
For 16 steps after a move, it does that only for steps of under 0.1 s.
