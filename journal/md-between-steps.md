# What `md` spends between its steps

At 30,000 atoms a core, the pause is now a quarter shorter under LJ. Whole runs under SW are no faster.

## The problem

Against tuned LAMMPS, `md` is worse at 30,000 atoms a core than at 1,200. The benchmark's steps then have only 10 to 16 timesteps, so what a step costs beside them counts.

From `python -m benchmarks.gang.gaps lj@30000 sw@30000 lj --shape 2 3` at ae44a1cd. Times are in ms, from two runs of the large grain and one of the small.

| | LJ, 30,000 | SW, 30,000 | LJ, 1,200 |
|---|---|---|---|
| The whole run | 2,740, 2,740 | 1,580, 1,730 | 2,670 |
| The launch | 101, 120 | 90, 107 | 75 |
| The first turn | 226, 243 | 156, 179 | 251 |
| A later turn | 152, 145 | 92, 99 | 204 |
| The first pause | 203, 205 | 159, 180 | 61 |
| A later pause | 81, 88 | 64, 65 | 35 |
| After the last turn | 186, 165 | 138, 173 | 159 |
| The analysis's share of the cores' time | 0.18, 0.18 | 0.14, 0.13 | 0.035 |
| That of workers' overhead, unfolding, agents, links and vaults | 0.15, 0.17 | 0.20, 0.21 | 0.08 |
| That of waits for a task | 0.04, 0.05 | 0.07, 0.08 | 0.045 |

- At the large grain, the pause is 35 to 41% of a step. The runtime's own work costs about as much as the analysis under LJ, and more under SW.
- The first pause is 2.3 to 2.8 times a later one. With the launch, the first turn's excess and the commits at the end, a run pays 0.33 to 0.42 s once, which is a seventh to a quarter of these runs.
- Six cores had eight partitions. So a stage with one task for each takes two rounds, of which the second fills a third of the cores.

**Pieces that are domains would not remove these costs.** Bringing atoms to their cells lies within the turn. At [0.4 µs an atom](md-one-timestep.md), all of saving is 12 ms of a step of 160 to 230. The analysis would then have to route the atoms itself.

## What was tried

No change alters a digit or a pixel. Figures are core-ms a step at 30,000 atoms a core on 2 × 16 cores of an AMD EPYC, from three runs of each version in turns, unless a row says otherwise.

| Change | What was timed | Before | After |
|---|---|---|---|
| The halo has a grid of its own, so no search starts from it. Distances are taken eight at a time. | `find_neighbours`, LJ | 1,678, 1,526, 1,590 | 820, 828, 856 |
| | The same, SW | 666, 528, 633 | 545, 532, 514 |
| A sphere's open packets come from four comparisons of vectors, and a pixel has one loop over its blockers. | `render`, LJ | 654, 644, 679 | 613, 606, 637 |
| Origins are found in a hash table, and are not copied. | `match_origins` and `measure_displacement` | 356, 312, 316 | 190, 179, 199 |
| Strays are found by a merge, in place of `np.isin`. | `find_strays` | 95, 90, 86 | Under 38 |
| Repeated links are dropped before they are sorted. | `take_census` | 85, 79, 89 | 65, 65, 75 |
| One pass finds the faces. | `find_border` | 73, 58, 58 | 45, 42, 45 |
| One kernel writes a piece's blocks from the cells' table. | Saving under SW, in ns for an atom and timestep, without waits | 75, 76, 83 | 70, 69, 76 |
| An output's pages are mapped in one call from 64 KiB on, not from 1 MiB. | Thousands of page faults in a whole run on 2 × 2. Its time did not change. | 337, 334, 337 | 307, 307, 308 |
| Dropped: cells that are far from the halo skip its search. | The pairs of 125,000 atoms under SW, in ms on one core, best of eight | 15.8 | 15.0 |
| **All that were kept** | A later pause under LJ, in ms | 155, 134, 150 | 108, 104, 104 |
| | The whole run under LJ, in s | 6.08, 4.95, 5.65 | 4.72, 4.74, 5.02 |
| | The whole run under SW, in s | 3.17, 3.22, 3.55 | 3.39, 3.28, 3.43 |

LJ's turns also varied by a fifth between runs, so the pause explains only about 0.3 s of that gain.

**Wrong guesses.** Counting bytes promised to halve the cost of saving, and it fell by a tenth. The passes that went probably hit the cache, and those that remain cross between cores. I also took the tracer's time for mispredicted branches, and removing them gained 6%.

**What remains has no single peak in CPU time.** Under SW, 12 to 17% of the cores' time waits for the one disk that both nodes share, and for second copies. Each copy has 136 bytes an atom: 104 of the snapshot, and 32 of `msd`'s origins.
Those origins seldom change, and do not cross the network again, but both disks write them in every step. `PieceStore` keeps a gang's unchanged blocks once, and carried state could use the same means. That is not built, and neither is a smaller snapshot.

## Leads, from reading the code

1. **Copies.** An atom is copied in `Worker.outcome`, `cells._spread`, `pieces._split` and `step.save`. One whose cell is on another node is also copied into a parcel, the crew's mail, a pickle and a framed message.
   The last copy could go if a rank could allocate its blocks in the arena.
2. **A data file** is scanned for its lines by one process before any parsing begins (`Text.table`). `Table.rows` scans each span again, and makes a string of each line for `np.loadtxt`. SHA-256 of the whole file takes one thread.
3. **The shuffles** read once for each pair of a batch and a group, so their reads grow with the square of the atoms. At 190 million, the second has 950 × 950.
4. **An export** first reads every piece's types in one process, only to count the atoms (`Kept`).

## Fixed limits on the way to 190 million atoms

That size has not been run.

| Limit | Where | Consequence |
|---|---|---|
| About 2²⁵ rows in a domain, with its halo | `domain._ROWS_MAX` | It needs at least six domains, and more with halos. Two nodes of 16 cores cannot hold it. |
| Two sides of 120 bytes, a point of 32 and a row of 136 in the cells' table, for each atom | `Domain`, `Cells` | That is 55 GB before lists, forces and private copies. Each snapshot in the arena adds 20 GB. |
| 4,096 partitions | `sizing._PARTITIONS_MAX` | A piece has 46,000 atoms. On 1,000 nodes, only four or five of a node's 32 cores write one. |
| A limb adds up exactly for about a hundred million terms, in the worst case | `exact_sums` | Random signs leave far more room. A perfect crystal has equal terms, so check its bytes first. |
