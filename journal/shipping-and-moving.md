# Shipping against moving

## The problem

A hot spot or a slow node holds up every halo round, and no split within a node helps. A task can go to an idle
node at once, paying for its inputs each time. A partition moves once, but four steps late, since its layout must
travel with the credit for its step.

## Both, at different speeds

Shipping answers within milliseconds, and moves then remove the need for it. With cheap inputs, shipping does
nearly all the work. With 5.6 MB to each 20 ms task (8 × 2 cores, 20 steps, one run each, busy machine):

| | Efficiency | GB shipped or moved |
|---|---|---|
| Shipping alone | 0.43 | 6.8 |
| Moves alone | 0.50 | 0.3 |
| Both, bytes at their CPU cost | 0.42 | 9.7 |
| **Both, bytes at 4× their cost** | 0.60 | 5.9 |
| Both, bytes at 10× | 0.50 | 4.6 |

The third row was measured before young analysis was held back, so it overstates this a little.
Our wrong guess was to weigh bytes at their CPU cost alone: both together were then worse than moves alone. Those
bytes pass through two single-threaded agents, and every halo waits behind them.

The goal of 0.85 is missed on this load. Saving its snapshots takes about 11% of the cores, and a moved piece is
sent only after both copies are confirmed, which stalls the step's barrier. Sending it earlier would put it on a
third machine, and a recovery could then no longer prove from the two holders that a step was never saved.
[Placement](placement.md) tells how that wait was later removed. Not tried: keeping shipped inputs at the thief, where three rounds read the same slice.

## The protocol

Thieves that poll cost messages exactly when the cluster is balanced and has nothing to give. So a busy node
offers once to each of at most 16 peers, and offers again only after a thief has come up empty. The peers are
spread evenly over the ring of nodes, because a hot spot covers adjacent ones. A thief asks when a third of a
round of work is left, which hides the round trip. A slow thief gets the least urgent tasks.

## A slow node pushes

Pulling was not enough with long tasks. A slow node fills its own cores before any thief is idle, and each round
then waits for those tasks, for all the steps until the drain takes effect. So a node that knows of peers 2.5 times
as fast pushes its ready tasks to them. On 8 × 32 virtual cores with sleeping 0.5 s tasks, over 12 steps, efficiency
rose from 0.70 to 0.93 with one node 4× slow, and from 0.36 to 0.86 at 10×. With 20 ms tasks it changed nothing.
It cannot help where every task reads a whole large piece, as in `benchmarks/control`: such a run crawls for
the six steps until the node is drained.

## Speed

A node's speed is CPU time over wall time in its tasks. A task that sleeps or waits for a file would make every
node look nearly dead, so one that gave up its core by itself counts at full speed. A lower clock rate is
invisible to this measure. A calibration loop would see it, but would be noisy, and such a node sheds work
anyway, because its partitions look hot.

## A task for a node that had left

A record on separate machines showed one step stalling twice for 1.05 s, with no fault active. Five seconds later a node that the queue had moved
the run off, and back onto, began with exactly those two tasks, long after their step was saved. It happened once in each of two runs, and never on one machine.

The first guess was a shipment that crossed the new plan on its way. But the owner takes those back when it gets the plan, so they cannot stall.
One task of each program pointed to a newcomer's request for work, which its owner kept after the newcomer had left again.
Random drains in the simulation never hit it (4 seeds of 30 drains). A script that drains while the request is pending does.

| Option | Outcome |
|---|---|
| Ignore a request from outside the crew | A newcomer can hear of its seat before the owner does, and would wait 2 s to ask again. Not built. |
| **Hold such a request until the plan names its sender, and forget those who have left** | Chosen. It ends the stall. |
| **A node that has left gives waiting tasks back** | Also chosen: a shipment that does cross the plan would otherwise run when the node returns. |

The next record on separate machines did not show it, which is weak evidence for so rare a race. Both scripted tests fail without the change.

## Peers among hundreds of nodes

Sixteen peers at equal steps round the ring fall in with the bricks of a grid, so some hot nodes have only hot peers. A linear program gives the best balance that the peers allow under a moving hot spot:

| Nodes | 16 at equal steps | 32 at multiples of the golden ratio |
|---|---|---|
| 216 | 0.907 | 1.000 |
| 512 | 0.979 | 0.997 |
| 1,000 | 0.873 | 0.998 |

Runs on over 100 nodes now have the second. In a prototype's simulation of 0.9.1, one run each, that raised the efficiency on 1,000 nodes from 0.78 over ten steps to 0.83 over six.

## The four mechanisms in full

| Mechanism | Who, and how often | What it does | Source |
|---|---|---|---|
| Grant | The leader, at most about once a second for each node | It splits a node's cores between the two programs in proportion to what a step of each costs there, and corrects the split by that node's own lag. | `controller/core/grants.py` |
| Lend | The node, whenever a task ends | A core whose owner has no ready task runs a task of the other program. Until the analysis is due, the simulation takes its cores back at once, by suspending tasks of over 0.1 s. [The control law](control-law.md#who-wins-a-core) says who wins when both have tasks. | `node/core/scheduling/core_table.py`, `priority.py` |
| Ship | Two nodes, within milliseconds | A node that is running out of tasks pulls ready tasks from up to 16 peers, or 32 above 100 nodes, if it has less to do in a step than they have and would finish those tasks sooner. Nodes with equal loads therefore keep their tasks, unless their loads have lately differed. It helps with a far busier node's simulation before it turns to its own analysis, and keeps the last inputs that it was sent, so a block that many tasks read travels once. A node that is far slower than its peers pushes its own tasks to them. | `node/core/stealing/shipping.py` |
| Move | The leader, after each saved step | It cuts the partitions anew in proportion to the nodes' rates, if that would shorten a step by 3% after paying for the bytes that it sends. Nothing moves while the nodes mostly wait. Above 17 nodes, a moving spot is left to shipping while that keeps a step under 1.3 times an even one. A node below 35% of its crew's usual speed keeps no partition until it is back at half. No node is given more partitions than its memory holds six times over, unless all are that full. | `controller/core/placement/balance.py` |
