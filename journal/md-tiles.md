# A tile for each core, and timesteps in legs

## The problem

With 1,200 atoms a core, `md` ran at 1.2 to 1.5 times tuned LAMMPS, and a prototype with a private tile for each core at 2.5 to 3.0, around the same kernels.
That prototype had one type of atom, an even crystal, NVE and no saving, and it could not move work between cores. On separate machines, [halos and slow machines](where-the-time-goes.md#why-a-timestep-is-slower-on-more-machines) take most of a timestep, and votes 2 to 24 ms.

The new timestep must keep every byte of the old one, since stopped runs go on with it. That also gives it a strict test.

## The design

| | Choice | Why |
|---|---|---|
| Between nodes | Every domain that holds an atom moves it, and a round swaps totals, as before | It is the only way to cross once for *every* potential without computing a term twice. |
| Within a node | A tile is a box. One tile moves each held atom, and writes its point into its neighbours' ghosts. | Only ghosts pass between caches, and a renewal sorts only a tile's own atoms. |
| Periodic faces | A domain holds one period at most, and images are ghosts | By count, two nodes move and send a seventh fewer rows. |
| Rows | All tiles' points lie in one array, tile after tile | Kernels and their bound arguments are as they were, and any worker can compute any chunk. |
| Waiting | Flags of neighbours | A slow core delays a distant one only some timesteps later, if at all. |
| Helping | A worker that has waited for 30 µs, or with cheap chunks for 0.5 ms, takes chunks from the back of a tile that has 40 µs of them left | Tiles need not agree on a mode. |
| Cuts | By each tile's measured time, once the loss exceeds five times the price | They are the node's own affair: partners find each other's rows by ids, once for each renewal. |
| Votes | One ballot for each *leg*, which takes three quarters of the forecast life of the lists | |
| A way back | Each leg begins by copying positions and velocities to the array that only renewals use | It costs no memory. |
| Anything unusual | It spoils the leg, and Python repeats those timesteps one by one | Compiled code needs no second copy of blame, coarser grids or new frames. |
| Compiling | A timestep is a table of calls by address | The loop is compiled once, for all potentials and integrators. |

### Not built

- **Full lists between nodes,** as in the prototype's C form. They cross once only for pairs. A many-body potential would cross twice, or compute a shell of atoms twice: by count 25% more for Tersoff and 38% for SNAP, on a node with 38,400 atoms. Holders that move need as many bytes as the prototype's Newton exchange, apart from the column of loads.
- **A vote in every timestep, read several timesteps later.** Several votes are then on their way along the tree at once, and every timestep pays for their messages. A leg has the old ballot, only rarer.
- **Several tiles a core, stolen whole.** The prototype lost a fifth with them at 1,200 atoms a core.

## What failed: tiles as ranges of shared rows

I first kept the domain's one sorted array, and made a tile a range of its rows (495dda30). It had flags, legs, helping and cuts by time, and the old bytes.
I had blamed the old design's loss on its barriers, its stealing and Python. That was wrong: without them it was no faster.

These are core-ns for an atom and timestep of LJ, with 1,200 atoms a core on 2 × 16 cores, in three runs in turn. `md` used 30 of the cores. This machine's kernels were 1.6 times slower than those of earlier tables.

| | All | Kernels | Halos | Links | Moves | Sorting | Lists | Waits |
|---|---|---|---|---|---|---|---|---|
| The old timestep | 604, 655, 673 | | | | 37 | 54 | 31 | |
| Ranges of rows | 1,546, 693, 714 | 166 | 54 | 68 | 42 | 59 | 29 | 257 |
| The prototype | 315, 361, 573 | 160 | 30 | 36 | 8 | 9 | 22 | 96 |

The parts are those of the second run. EAM had 1,236, 904 and 875 with the old timestep, and 1,199, 924 and 928 with ranges.
A renewal of one shared array moves every row between caches, and all workers wait for each of its phases. Images that are atoms of their own add to every move and message.

## Tiles with boxes

**At first they had the old bytes, and only the old speed.** These are from one series on that machine, three runs in turn, with steps of about a second. Helping then began after 30 µs for any chunk.

| | The old timestep | Tiles | The prototype |
|---|---|---|---|
| LJ | 757, 625, 681 | 710, 668, 611 | 361, 348, 340 |
| EAM | 1,017, 898, 938 | 1,032, 902, 876 | |

| LJ, the second run | Kernels | Helping | Halos | Links | Moves | Renewals, with their waits | Other waits |
|---|---|---|---|---|---|---|---|
| Tiles | 170 | 26 | 42 | 39 | 28 | 180 | 160 |
| The prototype | 159 | | 33 | 36 | 7 | 30, without waits | 84, in all |

Kernels, halos and links are now near the prototype's. Its renewals are compiled, and pass through shared memory even between its nodes. Ours take 38 for lists, 27 for sorting, about 35 in Python, 25 in two crossings and 55 in waits at six meetings.

| LJ, three runs in turn on a busy host | With new cuts by time | With only the first cut |
|---|---|---|
| No help with cheap chunks in short waits | 588, 1,386, 1,677 | 719, 683, 1,212 |
| Also with the interior's pairs listed apart | 1,451, 1,402, 1,655 | 597, 511, 581 |

Listing the interior apart won all three pairs of the right column, and its waits were 84 to 128 in place of 209 or more. The slow runs of the left column came from the host, and not from the cuts.
On a quiet one, in either order, the ranks took 515, 426 and 516 with new cuts, and 543, 476 and 452 without. In the second turn, the ranks' kernels took 125 to 180 with them, and 113 to 240 without.

**One array for all tiles' sums made the kernels seven times slower** on 2 × 16 cores, and no slower on one. Gaps in lists name eight far points, and every core added zeros to their rows.

From 32,000 to 256,000 atoms of LJ on three workers, an atom took 1,245 bytes where the old timestep took 1,360. With an array for each tile it is 1,279 against 1,393. A new cut gives back the pages that a tile has left.

## Two regressions, found by racing the old timestep

| Core-ns in the third step, three runs in turn | Old | Tiles |
|---|---|---|
| LJ | 736, 628, 577 | 557, 537, 544 |
| `npt` | 1,397, 1,121, 1,076 | 1,012, 1,030, 1,099 |
| `front` | 1,126, 930, 999 | 1,140, 966, 1,039 |
| `front`, a step later | 1,583, 1,296, 1,422 | 1,824, 1,685, 1,674 |
| The main job, shortened, in steps an hour | 3,916, 3,880, 3,780 | 3,358, 3,670, 3,621 |

**Renewals were half Python.** With cold caches, a dozen short methods took 600 µs, and the kernels 680. They are now four calls that a leg makes itself, and LJ's renewals fell from 127 to about 95, with their waits.
A runaway atom in the move before a renewal cannot be undone afterwards. That worker alone goes back one move and returns to Python, which makes the same calls as the others' compiled code.

**That made `front`'s late step worse: 2,500.** I guessed at the physics, at new cuts and at new links, all wrongly. The ranks are launched again in that step, and each then built the entry of every call, for 0.2 s apiece.
The warm-up builds them now, in half the time, and a test forbids the compiler to ranks.

## Smaller changes

| Change | Its own gain |
|---|---|
| No candidates beyond the same side as their group | LJ's lists 22.3 to 18.8, on two workers |
| A many-body potential's interior is listed apart, atom by atom | SW's waits 155 before, and not measured alone on a quiet host |
| The interior's pairs fill the border's last entry | Lanes in use: EAM 0.80 to 0.85, LJ 0.85 to 0.89 |

## A trace of every round

Each rank recorded its clocks in every round, on 2 × 16 threads of an EPYC of family 25, which has no AVX-512. Commit 35ae4788 has the trace. These are µs for a timestep of 1,100 to 1,330 atoms a core.

| | LJ | EAM | Tersoff |
|---|---|---|---|
| The mean timestep | 696 | 1,128 | 778 |
| A calm one: the mean tile's kernels | 210 | 499 | 330 |
| Its halos, links and moves | 105 | 156 | 129 |
| Its waits | 68 | 150 | 86 |
| Renewals add | 156 | 95 | 74 |
| Stalls of over half a timestep add | 158 | 229 | 157 |
| The busiest tile over the mean: in one timestep, and over 256 | 1.24, 1.14 | 1.22, 1.16 | 1.22, 1.14 |

**The roofline.** By count, LJ's kernel takes 210 micro-operations for eight pairs with AVX2, and an atom has 6.2 such entries. At four a cycle, with two threads on a core, that is 216 ns. It takes 180 to 200. So the kernels are at this processor's limit for their way of working, and alone would have 3.3 to 4.7 times LAMMPS's speed.
A calm timestep lasts as long as its busiest tile. The crossing is hidden, so fewer messages would gain only their CPU time.

**What the prototype does not pay:** services that [interrupt its ranks](common-beats.md), the mail and the matching of ids across the link, rows of 144 bytes, and renewals in Python. It was also measured with AVX-512, which favours our kernels more than LAMMPS's.

### Shifting cuts

Cuts by time were made in Python, every 128 timesteps at most, for 7 to 11 ms each. Now every renewal shifts them in compiled code. Each tile counts its atoms in 32 layers behind each face, since one mean density would throw a crystal's planes to and fro.

| Core-ns, in turn | LJ | LJ | EAM | Tersoff | `front` |
|---|---|---|---|---|---|
| Before | 630 | 621 | 1,000 | 657 | 1,100 |
| After | 593 | 573 | 878 | 642 | 929 |
| The busiest tile over 256 timesteps, before | 1.14 | 1.15 | 1.16 | 1.14 | 1.21 |
| After | 1.03 | 1.04 | 1.05 | 1.08 | 1.07 |
| Over 16 timesteps, before | 1.17 | 1.17 | 1.18 | 1.15 | 1.25 |
| After | 1.12 | 1.13 | 1.15 | 1.21 | 1.13 |

Each is one run, and "after" has the next table's first three changes too. The kernels of EAM and `front` were also 8 and 15% faster in the second run, which is the host's doing or the pauses'.
A shift then took away 0.6 of a difference. That chased noise under Tersoff, whose lists last 33 timesteps, so it is 0.3 now, without a race of its own. Most of the remaining spread changes within 16 timesteps, and no cut can follow it.

**A mistake.** The help that a tile gets is counted by tile, and its cost by worker. After a muster those differ, and a negative cost failed the main job.

| Change | Its own gain |
|---|---|
| A tile begins with its interior while its ghosts are late | Waits for ghosts fall from 30 to 76 µs to under 12. Those for the other domain take up a half or more of that. |
| All views' lines are asked for at once, and none beyond their ends | None that shows: halos took 41 and 42 µs for LJ, and then 43 and 42. |
| A wait pauses, for the core's other thread | Not measured alone |
| Surveys wait for a muster | LJ's renewals in Python: 37 in 6,000 timesteps before. Not timed. |
| A barostat's virial, its check and the kinetic energies take whole rows | On one core, 46 ns to 41 and then to 36 |
| LJ with one type keeps no types | 101 to 97 ns with AVX2, and nothing with AVX-512 |
| Huge pages for a domain of over 65,000 atoms | On one core with 100,000: moves 22 and 26 ns to 13 and 16, kernels 103 to 96 and 99 |

### What failed, or was left

- **Listing with floats** (c19e4f91) should have halved the comparisons, which are 54% of a listing with AVX2. Its loop had 167 instructions in place of 208, and gained 0 to 4%. Distances as scalar products gained nothing either, since LLVM spilled the group's 32 numbers.
- **Helping after 15 µs** fell on an overbooked host. By count, a cheap chunk costs a helper twice what it saves its owner.
- **Chunks of 128 atoms** make Tersoff's kernel 4% faster, since a chunk costs it 660 ns. They would delay each message by as much.
- **A second, thinner list** that each tile prunes by itself could gain LJ 12% by count. It doubles the lists' memory.

## Against tuned LAMMPS

`benchmarks.md.grain --steps 3 --step-s 2`, on 2 × 16 threads of an EPYC without AVX-512. Steps took 1.8 to 3.5 s, which is shorter than the lab's. *Steady* leaves out the first step and the last analysis.

| Three runs in turn | Whole run | Steady | 0.9.2, whole run | 0.9.2, steady |
|---|---|---|---|---|
| LJ | 1.99, 2.14, 2.25 | 2.19, 2.23, 2.35 | 1.60, 1.47, 1.51 | 1.66, 1.54, 1.53 |
| EAM | 1.61, 1.72, 1.75 | 1.73, 1.87, 1.88 | 1.30, 1.30, 1.38 | 1.41, 1.42, 1.51 |
| Tersoff | 1.72, 1.76, 1.69 | 1.79, 1.85, 1.81 | 1.13, 1.33, 1.39 | 1.13, 1.38, 1.46 |

| One run | `npt` | SW | MEAM | SNAP | `front` | `film` | `frames` | LJ, 30,000 | EAM | Tersoff |
|---|---|---|---|---|---|---|---|---|---|---|
| Whole run | 1.52 | 1.75 | 4.45 | 16.1 | 2.43 | 2.37 | 0.90 | 1.44 | 1.13 | 1.18 |
| Steady | 1.67 | 1.83 | 4.68 | 17.3 | 2.55 | 2.42 | 1.18 | 1.43 | 1.06 | 1.08 |

LAMMPS's settings were tried anew only for the first table, SW, `front` and `film`. The others have those of the same material, and MEAM and SNAP the first.
**With 30,000 atoms a core, ranks waited for up to half of the time.** On 2 × 4 cores the cause was [cores that came back late](md-musters.md). That is mended, and has not been measured on 32.
After that fix, on 2 × 4 crowded Intel cores with 30,000 atoms each: LJ 1.35 (worst 1.25), EAM 1.02 (0.95) and Tersoff 2.22 (1.97), in two runs each. In three more turns EAM had 1.23 (0.91), and 0.9.2 1.08 (0.76). Waits were 0.07 to 0.17, so the late cores explain only part of the miss.

The main job, with `--phase-steps 2`, made 323 and 366 steps an hour under `auto`, with useful shares of 0.85 and 0.87. The first also compiled its kernels. One run of `static:10` made 337, so `auto` has 0.96 to 1.09 times that, where the goal is 1.2.
Before musters, one run on another such machine had 345 and 0.88. So following the grants has shown no gain here. A perfect use of the cores would give only 1.25 times that split.
