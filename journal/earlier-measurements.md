# Where the older figures came from

`docs/performance.md` gives only the latest answer to each question, and names the release on which it was measured. This entry keeps what that page
used to carry besides: the commits and seeds behind its figures, and the comparisons between releases. Release 0.2.0 is 93c67b4, and the release after it is 807a752.

## Commits and seeds

Workloads used seeds 20 to 22, on which nothing was tuned. Sections with one run used seed 20. `benchmarks.recovery` used `--first-seed 100`. Ray's and Dask's shortest useful task used seed 0.

| Commit | What was measured there |
|---|---|
| 3a0a4d4 | Every figure of 0.2.0 that is not in the next row |
| 41abd72 | Two of the three runs against simpler policies; the other systems; the shortest useful task; `snapshot-node` and `snapshot-disk`; kernels and frames; 27 million atoms; the time to recover; many nodes on one machine, with and without faults; the one-machine column beside the separate machines |
| f751e34 | Faults on ten VMs |
| Before 0fa6586 | `cluster start` over SSH |
| fda4b08 | Small tasks, and the share of the cores in tasks for `melt` and `vapour` |
| a7e86d1 | `spot-heavy` with earlier moves |
| 265d1bd | Large files, `nodes-64-spot`, and the campaign of faults that was judged from the clients |
| 0b3b91d | The simulation's seeds: 8000000:8007000 by default, 8010000:8012500 with `--storage`, 8020000:8020300 with `--healing`, and 8030000:8031000 with `--moving` |

The worst runs with large snapshots all had seed 20, which was also the first run on each fresh VM.
At 41abd72 on a third VM, `drift` gave 0.955 (0.947), `spot` 0.933 (0.929) and `slow` 0.942 (0.933), with the same digests as at 3a0a4d4.

## 0.2.0 against 0.1.0

The runs alternated, through `--lockstep PATH`. Each cell has the efficiency, and then the medians of the median latency and of p99, in seconds.

| | `drift` | `spot` | `slow` |
|---|---|---|---|
| 0.1.0 | 0.935 (0.912); 0.38, 1.23 | 0.918 (0.903); 0.34, 0.67 | 0.911 (0.908); 0.42, 1.03 |
| 0.2.0 | 0.959 (0.957); 0.38, 0.80 | 0.935 (0.934); 0.61, 0.88 | 0.940 (0.940); 1.07, 1.22 |

The worst runs of 0.1.0 were the first on a fresh VM, whose CPUs waited for the host. On the other two seeds, the gain on `drift` is 1.0 and 2.2 points.
With uneven load the median result comes later than in 0.1.0, because `auto` then [keeps analysis back](contested-core.md) to fill the simulation's waits.

## 807a752 against 0.2.0

The first rows are three alternating runs on 2 × 16 cores.

| | 0.2.0 | On the way to 807a752 |
|---|---|---|
| A ring with tasks of 1 ms | 0.812 (0.802) | 0.853 (0.845) |
| 26 neighbours with tasks of 1 ms | 0.694 (0.681) | 0.785 (0.770) |
| A hop of 1 KB, µs | 366 (384) | 152 (169) |
| A step that computes next to nothing, ms | 1.15 | 1.39, which is worse |
| `melt`: share in tasks; seconds between results | 0.695 (0.686); 1.32 (1.36) | 0.834 (0.827); 1.03 (1.03) |
| `vapour`: the same | 0.450 (0.442); 0.48 (0.49) | 0.639 (0.637); 0.30 (0.32) |
| `spot-heavy`, one run. `spot` and `zipf` were unchanged. | 0.610 | 0.726 |
| `nodes-64-spot`, alternating runs | 0.917 (0.907) | 0.874 (0.873), which is worse |
| 19 million atoms on 16 VMs, seconds between results with 1 timestep a step. The runs show no gain. | 2.4 to 4.3 | 2.2 to 4.1 |
| The same with 10 timesteps | 4.3 to 6.4 | 3.8 to 5.4 |
| The same with 50 timesteps | 7.5 to 18.5 | 4.7 to 11.0 |

## 807a752: MD on separate machines

These ran on separate VMs of 7 cores. The melt has the range of four runs on different sets of VMs, and each other row is one run.

| Scene | VMs | Between results, s | Share of the cores in tasks | True efficiency (goal 0.85) |
|---|---|---|---|---|
| Lennard-Jones melt of 19 million atoms, 1 timestep a step | 16 | 2.2 to 4.1 | | |
| The same, 10 timesteps a step | 16 | 3.8 to 5.4 | | |
| The same, 50 timesteps a step | 16 | 4.7 to 11.0 | | |
| SNAP, 19,056,256 atoms, 16 steps | 64 | 6.3 (9.5 at most) | 0.67 | 0.47 **missed**, or 0.56 without the start |
| SNAP, a quarter of that | 16 | | 0.875 | |
| `drift`, a million atoms | 16 | | 0.53 | **missed** |

The melt is bound by the network, of which a node gets about 80 MB/s. It **missed** the goal of halving the times of 0.2.0.
On 64 VMs the cores waited for the slowest machines, and 2,407 moves of the 5,202 partitions did not even that out.

## Loose ends

- The 19 million atoms started in 36.8 s (50.3) at 265d1bd, and in 21.3 s (32.7) at fd2f739 on another VM. Whether the machine or the code made the difference is not known.
- In the campaign of faults, a commit before 265d1bd once took 30.7 s to return to work after a cut, with steps of 22 s. The promise covers steps of up to 15 s.
- After 1,000 deleted runs, the ledger had 423 bytes, the disks 788 bytes, the leader 20.3 MB and a vault 24.3 MB. So most of a vault's growth comes early.
