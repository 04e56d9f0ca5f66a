# Where a step's core time goes

## The problem

[md misses its goals](md-one-timestep.md), although its force kernels alone take only 47 ns an atom for LJ, 104 for EAM and 46 for SW. Nothing was changed for this entry.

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

## Leads, none of them tried

1. Rounds are half to three quarters of the ranks' time, and their work costs about the same at both grains. So Python is not the first thing to remove. Time the kernels, `totals.pack`, the links and `totals.collect` apart.
2. Lines that pass between cores are the suspect. Workers read each other's points, parts and stamps in every round. Their rows are slices along y, which at 1,200 atoms a core are thinner than LJ's reach. Compact shares would have fewer such lines.
3. Sorting costs up to 4.5 times as much as listing, and up to half of it is waits. `order_columns` has each worker read all keys, and shares out whole columns. The waits also include those for the slowest lister.
4. The sums of `npt` cost 264 at 1,200 atoms a core, with two meetings and a hop of their own.
