# Tiles and lasting ranks on separate machines

## The questions

Neither had run on more than one machine, whose nodes share a kernel, a clock and a processor, and whose messages take microseconds.

1. With 1,200 atoms a core under SNAP, how long is a timestep on 32 machines, over that on 2? What do plain LAMMPS and the bare network need there? Are the bytes the same on 2 and 32, and after a machine or a rack is lost? What does that loss cost, and a new cluster's first run? This needs 32 machines of 8 cores, as 0.9.1's figures had.
2. What do a link of 8 Mbit/s, a stranger on one node in four, and a task that takes all memory cost? One machine cannot show the last, since the kernel's killer would choose among all nodes. Four machines answer that.
3. Does the lab's job keep its speed for each core from 32 to 128 machines? **Not run,** since the first answer is that 32 do not scale on this network.
4. After the changes below, on 32 machines again: does the gang leave a stranger's node, and stay on all others? How long are a first run, and the start from a data file of 19 million atoms?

All were virtual EPYCs that gave 7 of their 8 cores to a node, with the client on a further one. Traffic went through tunnels on those cores, and the least round trip was 2 to 3 ms. There were two sets of 32, in four racks.

## The timestep waits for the network

These are milliseconds, one for each run, without the first three steps. Steps took 2.5 to 15 s. The bare exchange is `benchmarks.md.bare_halos`, with 16 partners and 540 kB.

| | 2 machines | 8 | 32 | A bare exchange among the 32 |
|---|---|---|---|---|
| SNAP, the first set | 6.2, 7.9, 8.0, 11.3, 12.2 | 16.3 | 36, 42, and 71 with a slow machine | 25, and 17 with 8 bytes each |
| SNAP, the second | 9.7 | | 30, 31, 33, 37 | 13, and 9 |
| ACE copper, the second | 31, 32, 53 | | 83, 91 | |
| Plain LAMMPS, SNAP | 182, 200, 200 | | 397 | |

LAMMPS is the unchanged wheel, called through mpi4py within one turn of a gang, as the median of three times 12 timesteps. It had 216 ranks on the second set. With 217 on the first, which make a poor grid, it took 408 and 439.

| The ranks' own clocks, in a usual timestep | Forces: the median machine, and the slowest | Links and halos | Waits | Rows sent |
|---|---|---|---|---|
| SNAP on 2 | 4.2, 4.5 | 0.4 | 6 | 5,600 |
| SNAP on 32 | 4.3, 5 to 6 | 0.8 | 20 to 33 | 22,700 |
| ACE on 32 | 31, 35 to 38 | 1.8 | 34 to 45 | 52,800 |

**Slow machines are no longer a large part.** Under 0.9.1 they added 9 ms, and the cuts now keep the slowest within 1.1 to 1.4 times the median. Renewals, musters, cuts and saving take under a tenth together.
What remains is the one exchange. On the first set a timestep is about its forces plus a bare exchange. On the second it is 13 ms more than that, which we cannot explain: the bare test sends three quarters of the bytes, on otherwise idle hosts.
The goal of 1.5 allows 12 to 15 ms, and so about what an exchange of no data takes here. No design with an exchange in every timestep can meet it on this network. A lab's has not been measured.

| Idea | Outcome |
|---|---|
| One stripe for each partner: 16 messages in place of 52 | **Slower.** 43 and 41 ms against 37 and 33, in turn. |
| Two timesteps for each exchange, through a wider halo | Not built. By count it computes 2.6 times the forces, which would lose on any good network. |
| Leaving out the column of loads, a quarter of the bytes | Not built. The bare figures promise 2 ms, and it guards the exact sums. |

## Bytes, deaths and starts

Results and frames were the same bytes on 2 and 32 machines, for the three steps that ran on both. So were all 14 steps of a run that lost one machine, and then a rack of eight, and those of a calm one.
Both fell silent. The next step was simulated 11.3 and 10.2 s later, in steps of 6.1 and 4.9 s, so **each cost 5.2 or 5.3 s** beyond the lost step. Noticing took 2.3 to 2.5 s, and recovering 0.1 to 0.5. Most of the rest is new cuts, links and lists.

A new cluster's first run began its first step after 43 s, of which the client compiled for 34. With [one wave of compiling](compiling-in-parallel.md#one-wave-in-place-of-two) that was 35.5 s, on the other set. Two sets of four machines had 37 s both before and after it, so machines differ by as much as it gains. A later run takes 10 to 12 s, half of it the nodes' loading.

| 19 million atoms from a data file of 2.6 GB, on 32 | Parsing | Packing | Uploading | Spreading and loading | The first step | Its saving and analysis | In all |
|---|---|---|---|---|---|---|---|
| Seconds | 20 | 14 | 12 | 35 | 10 | 13 | 104, and 94 in another run |

Sending each node only its part would save at most the 35 s, and was not built: the parts would need a place in recovery before any step is saved. The goal of 20 s also needs parsing on the nodes.
The same number of atoms under ACE, from a lattice, with two timesteps, a frame and two copies in each step, took 8 to 10 s a step. The simulation's work had 0.42 of the cores.

## A slow link went unseen within a step

A node at 8 Mbit/s was set aside only after 18 s, and two other recoveries. **That was luck.** Ranks tell their waits when their step ends, and this one would have taken minutes. A link happened to break, which ended it.
I first blamed the rest of 20 s between a node's timings. Afterwards the run had 1.04 of the speed that three machines gave, in one pair.
[A survey in late steps](slow-links.md#the-survey) mends it. The second set of 32 ran with a first form of that, and with the stranger's below.

## A stranger

With a fifth of each core of one node in four, steps took 6.1 to 7.2 s in place of 3.0 to 3.2. That is **0.5 of the ideal**, in one spell of 45 s. The kernel takes each core away for some milliseconds at its own moments, so most timesteps of 6 ms meet one such gap.
A stranger with over half of the node tripled the steps, until the gang left that node after six.

**Tried, and left out:** leaving a node below 0.85 of the usual share, in place of 0.7. On 32 machines the gang then left the stranger's node, and no other in 36 steps. But it gained nothing, since the gaps vanish in waits of 25 ms, and on four nodes the other three are worth no more than all four.
It should pay on a quick network, where it could not be timed. It would also move gangs more often on any crowded machine.

## A task that takes all memory

The kernel killed five workers on three machines, and nothing else. A run of `md` on the same cluster kept its pace, and the greedy run failed with the cause.
That took **118 s**, where the goal is 60: each machine gave its 32 GB for the first time in about 40 s, and a task gets two machines. The fifth worker was probably a second copy of a task that seemed to hang.

## Logs

Saving the logs of a run on 2 of 32 nodes took 60 s. All nodes are asked in turn for each of four logs, and each of the other 30 waited half a second for a run that it did not know. They now answer at once. That was not timed again.

## Leads

- **A sound link can be accused.** On the 32, a node was set aside for its link in four of 18 runs, which once cost 18 s. One machine was caught twice and seems to have been slow, but another's leaving gained nothing. On four machines, sound links gave the echo only 10 to 33 MB/s, and the limit is 16. [The survey](slow-links.md#on-separate-machines) has replaced that trial.
