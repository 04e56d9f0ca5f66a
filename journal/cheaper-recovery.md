# What a lost node costs

## The problem

With one node lost every 30 s, and steps of 15 s, a run on 16 nodes kept 62% of its speed. Each node was away for 15 s, which accounts for 3 points.
The load has four partitions on each node of one core, 26 rounds of halos in a step, and sleeping tasks of 95 ms. It is not deterministic.

We expected the time to go into the recovery itself. The logs of the leader and of every task showed otherwise:

| After a node is killed | Takes |
|---|---|
| Until the leader evicts it. A machine that sends no resets takes 2.5 s. | 0.08 s |
| The inventories, the search and the new layout | 0.05 to 0.07 s |
| Tasks that had been done already | 7.4 s of every core |

So a faster protocol has nothing to gain. Either the survivors keep their work, or they repeat it.

## A cheaper global restart

The recovery stays as it is, so no promise depends on these changes. Each row is one run of 90 s with three losses.

| | Speed | Core-seconds repeated on healthy nodes | Cores on useful tasks |
|---|---|---|---|
| Before | 62% | 284 | 74% |
| Workers note their short tasks on the board | 71% | 26 | 79% |
| And survivors keep their partitions, and help the heirs | 83% | 22 | 89% |

**Notes.** A node already kept the outputs of [long tasks](lab-scale.md#long-tasks-outlive-a-recovery), but tasks under 0.1 s never pass the agent. Sending them through it would cost time in every step.
A worker now adds a note as it ends a task, which holds the inputs and outputs where they lie. The agent reads the notes only after a fault, and tasks of the interrupted step then pass it.
It looks them up alone, so a task is noted only if it costs 5 ms, and 0.5 ms for each of the node's cores. Those two figures are estimates.

**Notes alone gained only 9 points,** because the repeated work became idle time. The heirs of the lost partitions began at the first round, and everybody waited for them.
Nobody took their tasks: until its first step is done, a node trades only with one that has 2.5 times its load. A node that has kept work now takes tasks from any peer with a backlog.

A recovery also went back to the owners of the last saved step. If partitions had moved since, their notes were on the wrong node. It now starts from the owners of the interrupted step. We did not measure these two changes apart.

What is left on 16 nodes is mostly the lost node: 3% for its absence, and about as much for its own unsaved work.

**The goal of 85% is missed, and more nodes did worse.** Two runs on 32 nodes kept 65% and 72%, and repeated 151 and 139 core-seconds. They shared three CPUs, which 64 nodes saturated. The second run's tasks show two leads, neither of them followed up:

- After two of the three losses, every node ran almost no task for 2 to 3 s. The lookups of 32 agents on three CPUs may explain that.
- After the third, most nodes repeated some tasks of the two open steps. A node's return cuts the ring anew, but a recovery has one layout for all steps, so the later step's notes may have been on other nodes.

## Local recovery from logged halos

Not built. Notes do nothing for cheap potentials: a task must touch under 20 MB a second, and a Lennard-Jones core moves 2.7 million atoms a second, each with at least 48 bytes in and out.
Gangs have no tasks to note. The other design has each node log the halos that it sends, and repeats only the lost partitions. This is a model of it, from that rate, and from the 5.4 MB of halos a timestep that [a node with 1.2 million atoms sent](halo-path.md).

- **Its price in every step.** On 32 cores such a timestep takes 14 ms, so the log grows by 390 MB a second. A step of 15 s needs 5.8 GB on each node, and each step that is not yet saved needs as much again. Every halo would be written to cold memory.
- **Its gain at a loss.** Halos couple all nodes within a few timesteps, so the survivors wait while the lost part catches up. If k nodes share that part, half a step of waiting becomes half a step over k.

| Time lost, with steps of 15 s and 2.5 s to notice | One loss every 30 s | Every hour | Every 86 hours: 512 nodes that last five years |
|---|---|---|---|
| Global restart | 33% | 0.28% | 0.003% |
| Local, with one domain for each node (k = 1) | 33% | 0.28% | 0.003% |
| Local, with the lost domain cut in eight | 11% | 0.10% | 0.001% |

With one domain for each node, local recovery saves cores and no time. With a domain that can be cut, a log that costs 1% of the speed pays only if a node is lost every 11 minutes.
Where losses are that frequent, shorter steps do as well: at 2 s, a global restart loses 12%.

## What a node keeps

In up to a sixteenth of the blocks' memory, which it gives back when a task needs it, a node keeps the inputs and outputs of tasks of 5 ms or more (16 ms on 32 cores) until their step is safe, up to 20 MB for each second of the task. It also keeps the last inputs that it shipped to each peer, if they are as small.
