# A node with a slow link

## The problem

One node's link fell to 8 Mbit/s, and its runs kept a fifth of their speed for good. The rule for [disks](node-health.md) does not carry over: mates send to each other, so both ends of the slow path look alike.

## Options

| Option | Outcome |
|---|---|
| Each vault reports its rate to each peer | A vault has one peer, its mate. And a gang's halos, which suffer most, pass no vault. Not built. |
| Set one end aside, and then the other, as for broken links | It costs a second recovery half of the time, and accuses a sound pair with large pieces. Not built. |
| **A node that waits times its link to two further machines** | Chosen. |

A node is tried when it, its mate or a receiver of its blocks has waited for the network, for copies or for ranks 2 s beyond a quarter of its time, and at most every 20 s.
Its vault sends an echo of 256 kB and more. A sound link passes the first, in a few milliseconds. Otherwise it gets four timings, and then the two helpers time their own link.
So a network that is slow everywhere accuses nobody, and neither does a node with 1 Gbit/s among faster ones.

## Measured

Four hosts of one virtual core on a crowded machine, with `tc` on one host's outgoing link. These are single runs, in steps a second.

| | Before | Set aside after | Then | Three hosts alone |
|---|---|---|---|---|
| Tasks that sleep, with pieces of 2 MB | 1.06 | 3 steps | 0.83 | 0.72 |
| `md`, 11,000 atoms | 1.39 | 2 steps | 2.42, on a less crowded machine | |

## Wrong guesses

- **A node that is set aside may still run shipped tasks,** as for every other cause. Their inputs crossed the slow link, and the run of tasks kept only 0.57. It now leaves the crew.
- **An echo of 32 kB is enough.** That fits the shaper's burst. `md`'s node was not set aside in 90 s, though the machine was also very crowded then.

## Late steps

A gang's waits are known only when its step ends, which a slow link can put off [for minutes](md-on-separate-machines.md#a-slow-link-went-unseen-within-a-step). The commit "Time a gang's links when its step is late" also tried its nodes once a step had lasted 1.5 times the last, and 2 s more, even if they were resting.
On four separate machines, the node was then set aside after 23, 15 and 9 s, in steps of about 4.5 s, with one recovery. Its timings took 5 s of the second. The first is not explained.
The run then had 0.97 of the speed that three machines gave, in one pair, whose steps both varied by a factor of two.

**It was taken back.** The simulated gangs pass with it, but the fault tests on real processes have not run. More timings are more chances to accuse a crowded node, which [happens already](md-on-separate-machines.md#leads). It should come back together with a second trial before the verdict.

Having the ranks report their waits as they go would be more direct. But ranks that wait for most of their time anyway would then be found only after the rest of 20 s.

At first a recovery's first step was held to the length of the step before it. That step has a launch and often fewer cores, so all nodes timed their links after most recoveries. So it then counted as 20 s longer.
Those timings had also moved the draws of a simulated story, in which the queue then lent a node to a gang for 8 s. The gang planned a move to it, and kept that plan after the loan had ended, which cost it five steps on the wrong nodes. That is not mended.

## Open

When its term ends, the node gets partitions again without a timing. If its link is still slow, that costs some steps and a recovery, and the term doubles.

## On separate machines

The question: does the lab's job run on 518 nodes of 74 machines without a sound link being accused, and how near does any come to it? One machine cannot answer that, since its links have no noise of their own, and the simulation's noise is our guess.
