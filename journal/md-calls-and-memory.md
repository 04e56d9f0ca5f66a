# Tuning the tiles: calls, tables and memory

## The problem

[Tiles](md-tiles.md) missed 2.5 times tuned LAMMPS, and by most with 30,000 atoms a core. There they were no faster than 0.9.2 in one pair of runs each: 731 against 537 core-ns for LJ, on a busy host, and 784 against 798 for EAM.
These are core-ns for an atom and timestep, on 2 × 16 threads of a Zen 3, by `benchmarks.md.phases --steps 3`. Each is one run. Sorting includes its waits.

| | All | Terms | Helping | Halos | Links | Moves | Sorting | Lists | Waits |
|---|---|---|---|---|---|---|---|---|---|
| LJ, 1,200 | 441 | 151 | 0 | 33 | 33 | 21 | 66 | 31 | 91 |
| LJ, 30,000 | 547 | 211 | 20 | 31 | 12 | 74 | 84 | 33 | 40 |
| EAM, 1,200 | 787 | 389 | 0 | 40 | 43 | 28 | 40 | 10 | 217 |
| EAM, 30,000 | 722 | 370 | 29 | 37 | 13 | 70 | 64 | 19 | 56 |
| Tersoff, 1,200 | 562 | 263 | 1 | 42 | 42 | 19 | 32 | 11 | 136 |
| Tersoff, 30,000 | 560 | 274 | 30 | 31 | 13 | 48 | 37 | 13 | 56 |

**Large tiles are bound by memory.** By count, a move reads and writes 350 bytes an atom, mostly of its row of 144. At 50 ns that is 220 GB/s on 32 threads, so it is at the machine's limit.
**Small ones wait for whichever core is away.** The host took 0.03 to 0.15 of a core, and the services take 0.06. That is a likely cause, and no change below removed those waits.

## Method

Whole runs differ by more than most of these gains. So a run switched between variants every 256 timesteps, about 20 times for each, and two kernels took turns for a thousand calls or more on one core of a Zen 4, with code for AVX2.

| Kept | Its own gain |
|---|---|
| Cheap chunks share a call of the terms. A many-body kernel allocates nine arrays in each. | Kernels with 256 atoms in place of 64: Tersoff 9%, SW 11%, EAM 1%. In a run, Tersoff's terms fell from 236 to 225. |
| Links are polled once a call, which is about every 100 µs, in place of every 20 | The mean timestep: LJ 464 to 442, EAM 710 to 680, Tersoff 458 to 454. That is near the noise of the waits. |
| Pair kernels fetch their lists two batches ahead | LJ's terms at 30,000: 207 to 190 |
| EAM keeps whole cubics, aligned, if they fit in 512 KiB | Both kernels 8 to 12%, from 500 to 10,000 samples. Unaligned, 3 to 7%. Larger tables keep [knots](md-pair-kernels.md#what-won), and lose 1% to the branch. |
| Tersoff's weights have loops of their own | Its kernel 4% |
| With one type, the sifting of neighbours reads no types | The kernels: Tersoff 3%, SW 3% |
| The pass that forecasts the lists' life also keeps the next leg's way back | Those two: 32 to 26 at 30,000, in different runs. The moves as a whole did not fall: 77 and 79. |
| [A swap of cores goes out at once](following-the-grants.md#swapping-cores) | Not timed alone |

| Failed, or not worth its code | |
|---|---|
| Helping with cheap chunks after 30 or 120 µs, in place of 500 | EAM 750 to 810 and 763, Tersoff 573 to 589 |
| A helper that stops once its own wait is over | 783 and 604. It must still wait to hand its sums in. |
| 8 or 26 times as many pauses in a wait | Terms 0 to 1% faster |
| Shifts that are twice as bold | EAM 777, Tersoff 555 |
| A first leg by the longer of the two lives | No gain |
| Fetching the rows of points and sums ahead | LJ's terms at 30,000: 177 against 180, and the instructions cost more than that |
| EAM: its root in another loop, merged loops, one place for both tables, batches of 16 or 64 | Within 3%. By count, a core with two threads does nearly five instructions a cycle, so only fewer of them help. |
| A second Tersoff kernel for one type | 5% of the kernel |

**A wrong guess.** With 30,000 atoms a core, every other variant seemed a fifth slower in its waits. Its turns had fallen on the ends of steps.

## All together

Whole runs of three steps of 3 to 5 s, on 2 × 16 threads, in turn with c273e18f. The host was overbooked, and took about a quarter of a core. All runs of a study had the same results.

| Core-ns | Before | After | The medians' ratio |
|---|---|---|---|
| LJ, 1,200 | 610, 580, 601 | 583, 610, 604 | **1.00** |
| EAM | 954, 994, 955 | 869, 926, 884 | 1.08 |
| Tersoff | 703, 736, 752 | 690, 703, 687 | 1.07 |
| `frames` | 2,905, 3,154, 2,938 | 2,802, 2,876, 2,748 | 1.05 |
| LJ, 30,000 | 873, 734, 660 | 745, 681, 704 | **1.04**, within the noise |
| EAM | 943, 983, 1,050 | 855, 833, 913 | 1.15 |
| Tersoff | 712, 721, 699 | 613, 674, 655 | 1.09 |

## Left

- **Narrower rows.** Moves, ways back and sorting take over a quarter of LJ's time at 30,000. A compact copy for legs would save only a fifth of the moves' bytes, by count. Rows without images and resting coordinates would change every reader of atoms.
- **The first analysis** gets half of the cores, since its grant is a guess. With 30,000 atoms a core, the three or four new cuts cost that step 0.5 s. A pause would cost less.
- **A step's end** costs about 0.35 s there: the tally, the pause, the analysis, and services that save while the ranks run.
- **Links** cost 10 µs and 2.7 µs for each kB, by a fit to three studies. A quarter of their bytes are loads, which are nearly always zero for pairs.
