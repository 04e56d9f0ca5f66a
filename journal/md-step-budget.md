# Where a step's core time goes

## The problem

[md misses its goals](md-one-timestep.md), although its force kernels alone take only 47 ns an atom for LJ, 104 for EAM and 46 for SW.

## The budget

Core-nanoseconds for an atom and timestep, from `python -m benchmarks.md.phases` at ae44a1cd. One run each, on 2 × 16 virtual cores of an AMD EPYC of family 25, with 512 KB of L2. After a + come the waits.
The kernels were not timed alone on that processor, so the figures above cannot be subtracted from these. LAMMPS was not run.

| Atoms a core | LJ, 1,200 | EAM | SW | `npt` | LJ, 30,000 | EAM | SW |
|---|---|---|---|---|---|---|---|
| Rounds: kernels, messages and totals | 368+183 | 663+241 | 415+115 | 718+248 | 353+161 | 666+205 | 371+77 |
| Sorting and mail | 75+90 | 39+38 | 44+54 | 58+63 | 82+85 | 25+13 | 35+22 |
| Listing pairs | 49 | 18 | 40 | 27 | 56 | 13 | 35 |
| Moving | 60 | 56 | 62 | 104 | 61 | 62 | 60 |
| Votes | 13 | 13 | 12 | 30 | 3 | 3 | 3 |
| Sums | 0 | 1 | 1 | 141+123 | 4+18 | 3+15 | 5+10 |
| Saving | 3+2 | 6+8 | 5+5 | 7+6 | 70+26 | 91+23 | 91+31 |
| **All phases of the 30 ranks** | 882 | 1,143 | 818 | 1,604 | 963 | 1,186 | 814 |
| Analysis | 16 | 19 | 15 | 22 | 180 | 198 | 142 |
| **The whole run** | 997 | 1,450 | 1,041 | 1,812 | 1,407 | 1,733 | 1,553 |

Two threads that pass one cache line back and forth took 40 to 50 ns each way between core 0 and six others, and 220 ns or more with 24 of the other 25. The guest shows one L3 for all.

## Inside a round

With temporary timers in `sweep`, on the same kind of machine, one run each:

| | LJ, 1,200 on 2 × 2 | LJ, 1,200 on 2 × 16 | SW | `npt` | SW, 30,000 | `npt`, 30,000 |
|---|---|---|---|---|---|---|
| Waiting for all to have moved | 4 | 59 | 64 | 104 | 66 | 102 |
| Kernels, with taking chunks | 104 | 198 | 228 | 393 | 279 | 423 |
| Packing and sending | 57 | 55 | 68 | 69 | 18 | 18 |
| Receiving, with waits | 44 | 45 | 72 | 55 | 58 | 42 |
| Waiting for all to have received | 9 | 33 | 39 | 54 | 64 | 59 |
| `totals.collect` | 17 | 44 | 45 | 58 | 44 | 46 |

On 2 × 16 with 1,200 atoms a core, a quarter of the chunks go to another worker than the one that listed them.

The commit "Fetch other cores' lines before a round needs them" has five trials. They ran together, three times in turn with the code before, and each is judged by its own phase of LJ:

| Trial | Before | After | Kept |
|---|---|---|---|
| The move asks for its points' lines 48 rows ahead, to write them | 57, 65, 62 | 38, 37, 34 | Yes. With 30,000 atoms a core it gains nothing. |
| A chunk prefetches its new blocks of points and parts | 199, 231, 213 | 202, 204, 192 | No |
| `collect` prefetches others' parts, and adds rows as vectors | 47, 49, 48 | 48, 46, 43 | No |
| Eight times as many lanes for arriving atoms: work and waits of the mail, for 100 renewals | 9.3, 28, 12.6 | 10.5, 11.9, 9.8 | No |
| `pause` before each `sched_yield`, for the core's other hardware thread | | It would have shown in the second row. | No |

I had expected most from the second and third.

MEAM with 30,000 atoms a core, which once timed out, has no such trouble on 2 × 3: `md` took 3.3 s and LAMMPS 18.8, in one run. The benchmark runs LAMMPS at least seven times, which is the likely cause.

## Leads

1. Compact shares were not built. With 1,200 LJ atoms a core, even a cube touches nearly three times its own rows, which is no fewer than a slice does. With 30,000 they would halve the shared rows.
2. The kernels take twice as long on the full machine, perhaps because its 32 cores are 16 with two threads each.
3. With 30,000 atoms a core, moving and `collect` seem to wait for memory. One pass for both, and shorter rows, would cut that traffic.
4. A chunk could begin once its own blocks have moved, without the first meeting. That needs two sets of parts.
5. The sums of `npt` cost 264 at 1,200 atoms a core, with two meetings and a hop of their own.
