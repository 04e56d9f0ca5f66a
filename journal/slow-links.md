# A node with a slow link

## The problem

One node's link fell to 8 Mbit/s, and its runs kept a fifth of their speed for good. The rule for [disks](node-health.md) does not carry over: mates send to each other, so both ends of the slow path look alike.
The opposite mistake is worse. The first design set 100 of 518 sound nodes aside in five minutes, each with a recovery, and the lab's job made four steps.

## Options

| Option | Outcome |
|---|---|
| Each vault reports its rate to each peer | A vault has one peer, its mate. And a gang's halos, which suffer most, pass no vault. Not built. |
| Set one end aside, and then the other, as for broken links | It costs a second recovery half of the time, and accuses a sound pair with large pieces. Not built. |
| Each node that waits times its link four times, and two helpers then time theirs once | Released, and replaced. A large gang always waits, the control came at a calmer moment, and helpers shared a rack. |
| One survey of all machines, with a control beside each timing | Right in the simulation. On real machines it still accused one in 100 s, as told below. |
| **The same, and a link also counts by its machine's own traffic** | Chosen. |
| Leave between two steps, and come back unless the run has gained | Not built. A move takes up to four steps, which a slow link stretches to minutes, and steps on 518 nodes vary by more than one machine can gain. |

## The survey

A run's machines are surveyed when a step has taken 1.5 times the last and 2 s more, and again whenever it has doubled. That needs no word from the ranks, which tell their waits only at a step's end.
A link that is slow from the start makes no step late. So they are also surveyed when a node has waited 2 s beyond a quarter of its time, with rests that double from 20 s to 320 s.

Each machine's vault sends an echo of 256 kB and more to a machine in another rack. One that shows 16 MB/s, by an echo or by the counters of its interface, is sound, and most show it in the first round.
For the others, each further round has another helper, which a machine of a third rack times at the same moment. A machine is slow once four controls were six times as fast as its best, over at least one step. It is let go when three were not.
So a network that is slow everywhere accuses nobody, and neither does a node with 1 Gbit/s among faster ones. All slow machines leave in one recovery, and are surveyed again 30 s before their term ends.

Without named racks, a slow group's members are fast with each other, so they may stay. That accuses no sound one. At first the busiest interface counted, and a tester hid a slow link behind traffic on a second. Only the one by which peers reach the node counts now. The run on 518 nodes was before that.

## On separate machines

The question: does the lab's job run on 518 nodes of 74 machines without a sound link being accused, and how near does any come to it? One machine cannot answer that, since its links have no noise of their own, and the simulation's noise is our guess.

The job has 15 million atoms. Each virtual machine gave 7 of its 8 cores to nodes of one core, and its traffic went through a tunnel on those cores. Each row is one run, and the two new ones logged their surveys.

| Design | Steps | Sound nodes set aside for their links | Machines left after a survey's first round |
|---|---|---|---|
| Trials by each node | 4 in 300 s | 100, on 33 machines | |
| The survey, by echoes alone | 3 in 106 s, and then we ended it | 7, on one machine | 23, 7 and 5 of 74 |
| With the machine's traffic | 24 in 403 s, with three faults | None | 1, 1, 1 and 2, in the four surveys that we read. None needed a second round. |

**Our wrong guess** was that a link is busy for only a part of a step. Halos filled the slower machines' tunnels throughout: an echo got 1 to 11 MB/s in seven rounds, beside controls of 26 to 129.
Their interfaces meanwhile carried 12 to 15 MB/s each way at the median, and 23 to 28 in a tenth of the samples.

All 24 results of the last run equal those of 74 larger nodes. A dead machine cost one recovery, and a dead leader none. A rack that was cut off for 20 s cost three, since its nodes came back in two groups. The power cut came only after the last step.
Two more recoveries had no fault: one link broke, and its machine left and came back. Its peer's kernel had counted two connections that timed out, and 243 lost retransmissions, so the tunnel probably lost one segment for 4 s. That is not proven, and not mended.

## On one machine

Nine hosts with `tc`, of which one rack reaches the others at 8 Mbit/s: its three nodes were set aside after 28, 28 and 42 s, and no other. The run then made 12 steps of 1 s in 20 s, where it had made 2 and 6. That is one run on a crowded machine.

## Other wrong guesses

- **A node that is set aside may still run shipped tasks,** as for every other cause. Their inputs crossed the slow link, and the run of tasks kept only 0.57. It now leaves the crew.
- **An echo of 32 kB is enough.** That fits the shaper's burst. `md`'s node was not set aside in 90 s, though the machine was also very crowded then.

## Open

In a simulated story, the queue lent a node to a gang for 8 s. The gang planned a move to it, and kept that plan after the loan had ended, which cost it five steps on the wrong nodes.
