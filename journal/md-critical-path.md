# The critical path of a timestep on 64 machines

## The questions

On 74 machines a timestep of the main job took 72 to 157 ms, of which forces took 7 to 25. One machine cannot say why, since its nodes share a kernel and their messages take microseconds.

1. Where does that time go, along the critical path? What does a bare exchange take on the same machines? This needs 64 machines of 8 cores, since votes have two stages there and a domain has its full number of partners.
2. After each change: what has it gained on the same machines, and what is the largest part now?

The machines were virtual EPYCs that gave 7 of their 8 cores to a node, with a client and three control hosts apart. Traffic went through tunnels, with a least round trip of 2 ms.
The job is `benchmarks.main_job file:auto --table --phase-steps 2 --timesteps 200 --pixels 320000`: 537,600 atoms, and 1,400 timesteps after the first step.

## Before

Two runs of be218629 took **105 and 110 s, for a limit of 34 s**: 240 and 230 steps an hour, with the same bytes. The limit is the run's own account of its work, spread evenly. The bare exchanges need less: 11.7 ms each, or 16 s, among 16 partners with 540 kB (`benchmarks.md.bare_halos`).

| Seconds from a step's beginning: half, 90%, last | calm | scene | condensing | drops |
|---|---|---|---|---|
| The simulation's work alone | 1.2, 1.5, 1.9 | 1.5, 1.9, 2.2 | 2.6, 3.1, 3.4 | 4.9, 5.3, 6.1 |
| The simulation | 8.9, 8.9, 9.2 | 12.7, 12.7, 12.8 | 12.6, 12.7, 12.9 | 14.3, 14.3, 14.4 |
| The analysis's work alone | 1.0, 2.9, 4.0 | 3.1, 9.0, 14.2 | 1.2, 2.2, 3.0 | 1.0, 2.2, 2.9 |
| The analysis | 12.8, 14.5, 16.1 | 21.0, 25.0, 27.2 | 21.4, 25.4, 26.4 | 22.4, 25.0, 26.4 |
| The result, at the client | 20.5 | 33.7 | 28.5 | 28.4 |

That is the first run. Its cores computed for 0.35 of the time, sent for 0.002, were on disk for none, waited for ranks for 0.49, and were idle for 0.14.
The last node of the analysis ends with `publish`, after tasks of 5 to 8 s. The busiest has 2.5 to 3.7 times the mean.

### The critical path

Each rank noted its clock at the beginning of each round, when it sent, when each stripe had come, and around renewals, musters and saves. The machines' clocks were aligned by their quickest messages, to within 0.3 ms.
The path goes back from a step's end, always to the partner whose message came last. This is the second run, without the one step in which the gang was launched again.

| | Seconds | What was behind it |
|---|---|---|
| Halos on their way | 34.5 | A message to a rank that waits takes 2.6 to 3.9 ms, and one in a hundred 15 to 21. A round ends with the slowest of about a thousand. |
| The mean machine's forces | 15.1 | |
| Between steps | 8.7 | Fences that wait for the analysis, up to 2.4 s. New links, 0.2 to 0.9 s. |
| Waits within a crew | 8.0 | Three machines of 63 have 0.8 of this and of the next but one: their hosts take the CPUs away for 5 to 40 ms. |
| Musters | 6.4 | 0.45 s each, half of it for new links. One step had nine, each since one node took or gave a core. |
| Slower machines' forces | 2.3 | |
| Renewals: sorting, mail and ids | 3.1 | |
| Votes on their way | 2.2 | A round with a ballot takes 10 ms more than one without, and over a third had one. |
| Moves | 1.0 | |
| **Six steps** | **81.3** | |

The seventh step took 14 s, and so did the last result after its step.

**The skin had run away,** from 1 Å to 6.55, which is 0.8 of the cutoff. A renewal's time included its waits for the network, but was compared with the work alone. A domain then got 1.66 MB in each round, from up to 37 partners.

### What the network alone allows

A C program did what a timestep does, on the same machines: seven pinned threads compute for 5.5 ms, meet, and swap stripes over plain TCP with 18 partners. These are milliseconds a round, in three turns of 80.

| | | |
|---|---|---|
| 500 kB, as `md` sent in the clouds | 30, 31, 26 | |
| 1.6 MB to 26 partners, as in the drops | 43, 44, 39 | |
| 170 kB | 31, 23, 22 | **So bytes matter,** which led to [packed stripes](md-fewer-exchanges.md). |
| 170 kB to 6 partners | 20, 21, 18 | |
| 170 kB, all through one thread | 26, 23, 23 | No gain. |
| 170 kB, with Reno in place of BBR | 26, 24, 24 | No gain. |
| 500 kB, with naps of 0.1 ms in the waits | 40, 42, 29 | **Worse.** I had guessed that spinning ranks used up their machine's share of its host. |
| 500 kB, asleep in `poll` | 48, 48, 31 | Worse still: an idle virtual CPU is slow to wake. |
| 170 kB: all 64, without the worst 4, and without the worst 8 | 22, 18.8, 17.5 | Means of two or four turns. |

So a round that *also computes* costs 17 to 24 ms beyond its work, and not the bare 12: with all cores busy, a machine's host takes up to two of its eight away.
Leaving out the worst four machines gains 14% of such a round, and costs 6% of the cores. Only two of them were still among the three worst a minute later.

## Links, ballots and the skin

| Change | Why | What the marks showed afterwards, on other machines |
|---|---|---|
| The skin is judged against all of a step's time, and waits grow with the lists' volume by 0.12. | That share is fitted to the C program's times for 170 and 500 kB. | It stays at 1.6 Å. With packing, a domain in the drops gets 0.33 MB in place of 1.66. |
| A leg may last twice as long as a muster takes, and not only 0.1 s. | With costly timesteps, that limit put a ballot into every third. | 36 to 39 ballots in a step of the drops, in place of 69, although there are three times the renewals. |
| Links are made at the launch: up to 80 for a worker and 512 for a crew, the first lanes first. | A link takes seven one-way trips, and after each cut some two of 448 ranks needed one. | From dealing to matched ids, 30 to 130 ms in place of 100 to 300. **A muster as a whole was hardly cheaper** (0.43 to 0.7 s), since those machines stalled more. |
| A new link's window opens to 1 MiB at once, through `SO_RCVLOWAT`. | In about half of the steps, a pair of domains ended its save 0.2 s late, which looks like a TCP timer. | Behind a local relay, a first long swap takes 7 ms in place of 26. The 0.2 s did not show there. |

With a skin fixed at 2.8 Å, a hot step's renewals and votes took 1.1 s in place of 2.2 to 2.6, in one run each. So the model is still too thin for hot atoms, since it leaves out the two ballots that come with each renewal. By the model, counting them gains 3%. They cannot simply be added, since a cold crystal has ballots that no skin spares.
Not built either: deciding a ballot one timestep later, which needs a way back across a renewal, and waiting for the ids only when the first totals come, which is worth 2.3 s of 67.

## Benching machines that stall

With those changes, packed stripes and [the analysis's](spreading-the-frames.md), two runs on a second set of machines still took 86 and 92 s. **One machine was 0.9 of the crews' waits on the path, and half of the halos' time.** Its host took 0.3 to 0.4 of its CPU time.
The leader saw nothing, since a gang's speed counts only waits in the kernel's queue. The measured times of one run were replayed, with the worst machines given the times of others:

| Left out | 0 | 2 | 4 | 8 | 16 |
|---|---|---|---|---|---|
| The share of its time that the worst remaining machine loses | 0.41 | 0.17 | 0.09 | 0.065 | about 0.04 |
| Milliseconds a round | 50.9 | 36.5 | 33.7 | 32.8 | 31.0 |
| 30 ms over the share that it keeps | 50.8 | 36.1 | 33.0 | 32.1 | 31.2 |

So all domains lose the share that the worst one does, and the model needs no fitted factor.

| Option | Outcome |
|---|---|
| The leader takes the node out of the gang | Not built. It takes two or three steps and a launch, and which machines stall changes within 20 s. It would serve scripts too. |
| Give such a domain fewer atoms | A stall is as long with fewer atoms. |
| **An empty box, with votes going around it** | Chosen. It costs one cut. The domain still saves its cells, lends its cores and times its stalls, so it can come back. |

A worker counts each turn of a wait that takes over 1 ms, and what a timestep takes beyond the usual. Long timesteps average stalls out, so they bench nobody, and the cuts treat the machine as slow.
A benched domain hands its vote to one other, and gets the outcome from it. In the tree it would have held up every ballot.
**Sums went that way at first, which was wrong:** [each timestep of a global thermostat then had one more hop](bugs/a-benched-domain-slowed-thermostats.md).

On a third set of machines, one run with benching took **67 s, and one without 77**. Four to nine were benched.
Policies were also scored on the stalls of four earlier runs, by the model above: a step took 9.5 s without benching, 7.6 s if a change had to repay two cuts, and 7.5 s for one. A longer memory, or a norm of all shares in place of the worst, changed less than a hundredth.

## After

On a fifth set of machines, be218629 and 7286d85f took turns. All six runs had the same results and frames as every earlier one, and no recovery. LAMMPS confirmed the last energy of one.

| | Seconds after the first step | Steps an hour | Work, s | The longest gap, s |
|---|---|---|---|---|
| Before | 156, 129, 123 | 162, 196, 205 | 34 | 35, 23, 27 |
| After | **75, 61, 74** | 338, 413, 342 | 24 | 13, 10, 16 |

The pairs gain 2.09, 2.11 and 1.66 times, and the medians 1.74, so **twice the speed is not shown.** The limit has shrunk too, since the frames are cheaper. A bare exchange took 15 to 18 ms there, or 21 to 25 s in all.
So the job takes **2.5 to 3.1 times its limit, and misses the goal of 2.** Before, it took 3.6 to 4.6 times on these machines.

| Seconds from a step's beginning, in the run of 61 s: half, 90%, last | calm | scene | condensing | drops |
|---|---|---|---|---|
| The simulation's work alone | 1.3, 1.5, 1.9 | 1.3, 1.5, 1.7 | 2.7, 3.1, 3.6 | 5.1, 5.9, 7.1 |
| The simulation | 9.5, 9.6, 9.7 | 7.1, 7.2, 7.2 | 6.7, 6.7, 6.8 | 10.1, 10.1, 10.1 |
| The analysis's work alone | 0.6, 0.8, 1.4 | 1.5, 1.9, 2.2 | 0.7, 1.0, 1.6 | 0.6, 0.9, 1.4 |
| The analysis | 11.5, 11.5, 11.6 | 10.7, 10.7, 10.8 | 10.7, 10.7, 10.8 | 12.7, 12.8, 12.8 |
| The result, at the client | 12.5 | 11.7 | 11.4 | 13.5 |

The cores computed for 0.31 of the time, sent for 0.004, were on disk for 0.001, waited for ranks for 0.58, and were idle for 0.05. The analysis's busiest node has 1.4 to 2.2 times the mean, and its longest task takes about 1 s. A result takes 3.6 s after its step, and the slowest 6.2.

`lab.toml`, with 15 million atoms under EAM, ran on the fourth set through a dead machine and a rack that was cut off for 20 s. Its 24 results had the digests of 0.10.0's. Calm steps took 5 s. The rack still cost three recoveries.

### What stands in the way

This is the critical path of the run of 67 s, with benching.

| | Seconds | What would help |
|---|---|---|
| Halos on their way | 21.4 | A quicker network. That is 15 ms a round, or what a bare exchange takes. It cannot overlap the forces, since nearly all of a domain's terms lie at its border. |
| The mean machine's forces | 13.9 | |
| Waits within a crew, and slower machines | 14.6 | Hosts that do not take CPUs away. Which machines stall changes within two steps, and a new bench costs 0.6 s. |
| Between steps | 5.9 | Each of its 30 or so meetings waits for the worst machine, benched or not. Most steps here also deal all atoms anew, since their stage or box has changed. |
| Votes, renewals and moves | 8.7 | The three changes that were not built, above. |
| The last result | 2.4 | |

Halos and forces alone are 1.5 times the limit, since the limit lets them overlap. About 5 s of the rest lie in each step's first seconds, in which a round takes 45 to 60 ms in place of 33. There the node's agent [takes turns on the ranks' cores](pacing-a-gang.md).

**Leads.** Benching gives the other domains up to a third more atoms, and does not ask whether their memory holds them. A few benched domains stay so after their stalls, while their return would gain under 3%.
