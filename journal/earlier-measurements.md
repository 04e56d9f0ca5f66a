# Where the older figures came from

`docs/reference/performance.md` gives only the latest answer to each question, and names the release on which it was measured. This entry keeps what that page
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

## 0.2.0: uneven load, policies, sharing and control

These tables stood in `docs/reference/performance.md` until 0.3.0. The first has runs of 60 steps, and the next two quick runs, all on 24 cores. The last simulated 512 × 32 cores for 60 s.

### Uneven and changing load

| Workload | Goal | Efficiency | Median latency, s | p99 latency, s | Longest gap between results, s | Time at the lag limit, s | Cores moved | MB moved |
|---|---|---|---|---|---|---|---|---|
| `drift` | 0.95 | 0.959 (0.957) | 0.43 | 0.86 | 1.36 | 0 | 24 | 140 |
| `spot` | 0.90 | 0.935 (0.934) | 0.65 | 1.10 | 0.93 | 0 | 27 | 654 |
| `slow` | 0.90 | 0.940 (0.940) | 1.08 | 1.33 | 1.12 | 6.8 | 3 | 348 |
| `even` | 0.95 | 0.965 (0.961) | 0.40 | 0.72 | 0.63 | 0 | 0 | 186 |
| `drift-ramps` | 0.95 | 0.963 (0.962) | 0.40 | 0.91 | 1.17 | 0 | 20 | 166 |
| `flip-1` | 0.95 | 0.962 (0.960) | 0.42 | 1.05 | 1.06 | 0 | 82 | 114 |
| `flip-2` | 0.95 | 0.964 (0.962) | 0.27 | 0.85 | 0.84 | 0 | 287 | 182 |
| `flip-5` | 0.95 | 0.963 (0.960) | 0.36 | 0.76 | 1.14 | 0 | 184 | 169 |
| `flip-10` | 0.95 | 0.966 (0.959) | 0.35 | 0.77 | 1.22 | 0 | 88 | 171 |
| `zipf` | 0.90 | 0.952 (0.951) | 0.82 | 0.98 | 0.77 | 0 | 9 | 410 |
| `spot-heavy` | 0.85 | 0.599 (0.566) **missed** | 0.79 | 1.47 | 1.78 | 0 | 36 | 26,477 |
| `drift`, `--policy grants` | 0.90 | 0.922 (0.908) | 1.17 | 2.50 | 1.87 | 0.5 | 100 | 0 |
| `drift-markers`, `--policy grants` | 0.90 | 0.911 (0.886), **missed** in one | 1.21 | 2.65 | 1.96 | 0.6 | 88 | 0 |

### Against simpler policies

| Workload | `auto` | `lend` | `turns` | `static` | `auto` ÷ the best other | Goal |
|---|---|---|---|---|---|---|
| `drift` | 0.948 (0.940) | 0.946 (0.936) | 0.891 (0.883) | 0.679 | 1.38, against `static` only | 1.25 |
| `spot` | 0.925 (0.911) | 0.437 (0.408) | 0.405 (0.397) | 0.369 | 2.13 (2.10) | 2 |
| `slow` | 0.922 (0.908) | 0.380 (0.364) | 0.367 (0.365) | 0.370 | 2.43 (2.42) | 2 |
| `flip-5` | 0.954 (0.942) | 0.939 (0.937) | 0.893 (0.881) | 0.766 | 1.01 (1.00) | 1 |

### What each mechanism adds

| Workload | `auto` | `no-grants` | `no-lend` | `no-ship` | `no-move` |
|---|---|---|---|---|---|
| `drift` | 0.940, 0.56 s | 0.945, 0.46 s | 0.912, 1.82 s | 0.949, 0.54 s | 0.945, 0.68 s |
| `spot` | 0.925, 0.83 s | 0.913, 0.88 s | 0.659, 1.00 s | 0.645, 1.39 s | 0.898, 0.71 s |
| `slow` | 0.926, 1.20 s | 0.917, 1.15 s | 0.776, 3.24 s | 0.704, 1.36 s | 0.926, 1.18 s |

### Sharing

| Case | Goal | Measured |
|---|---|---|
| `crowd`: the efficiency with 40 users, for as long as some run is waiting | 0.90 | 0.952, or 0.834 with the start and the tail |
| `first`: the time to a run's first result on an idle cluster, 7 trials | 2 s | 0.49 s (0.52) |
| `flood`: the same after another user has submitted 20 runs, 3 trials | No delay | 0.68 s (0.72), which **missed** by 0.2 s, though the run is never queued |
| `viewers`: the efficiency under 40 dashboards without images, 3 pairs of runs | No slowing | 0.950 (0.904), against 0.949 (0.948) without viewers. The measurement has a resolution of 0.047. The leader takes 0.03 of a core. |

### Stability of the control

| Measurement | Goal | Naive | Lockstep |
|---|---|---|---|
| With stale reports: the cores that change owner in a second | Under 0.5%, and 20 times fewer than the naive controller | 14.71% | 0.16% |
| With one node 10 times slower: the analysis's cores on a healthy node | 12.8 | 1.0 | 12.9 |
| With that node: the snapshots on the fullest node | 18 GB at most | 63 GB, and growing | 12 GB |
| With that node: the steps that were published | | 0 | 1 |

## MD on one machine, before the timestep of 0.3.0

On one core, 0.2.0 took 221 ns for an atom's Lennard-Jones timestep and 762 for EAM, where LAMMPS's OPT package took 366 and 1,047.

### Lennard-Jones with live analysis

**Measured on 0.2.0.** The command is `python -m benchmarks.md.coupled CASE lockstep lammps`, with 24 cores and 1080p frames. LAMMPS (22 Jul 2025, with the OPT package) runs as 24 MPI ranks, and calls
the same analysis between its steps. It saves nothing, and its time leaves out its set-up. Each of the three runs simulates another system, so a speed-up is the median of the three pairs of runs. During each row's slowest run, the VM's CPUs had to wait for their host.

| Case | Contender | Whole job, s | Between results, s | Lockstep's speed-up on the whole job | Goal |
|---|---|---|---|---|---|
| `melt --steps 7`: 1,000,188 atoms | Lockstep | 10.67 (12.94) | 1.26 (1.41) | | |
| | LAMMPS | 12.37 (12.72) | 1.80 (1.84) | 1.10 (0.98), **missed** in one | 1 |
| `vapour --steps 12`: about 420,000 atoms | Lockstep | 6.76 (7.48) | 0.51 (0.55) | | |
| | LAMMPS | 13.10 (23.78) | 1.10 (2.01) | 1.94 (1.68) **missed** | 2 |
| | LAMMPS with `fix balance` (`lammps-rcb`) | 7.03 (8.22) | 0.59 (0.69) | 1.04 (1.03) **missed** | 1.2 |

- The previous release was measured without LAMMPS, on 2 × 16 cores in three runs. `melt` gave a result every 1.03 s (1.03), and tasks filled 0.834 (0.827) of the cores, which **missed** the goal of 0.90.
  `vapour` gave one every 0.30 s (0.32), and tasks filled 0.639 (0.637), which **missed** the goal of 0.80.
- With 27,005,076 atoms and snapshots of 2.16 GB (`large lockstep --steps 4 --timesteps 5`), a result came every 3.0 s on 24 cores.
  The run took 14.2 GB, of which the [memory formula](../docs/operating/sizing.md) allows 13.0 GB for snapshots alone.
- Forces, energy and pressure agreed with LAMMPS to 2e-14, against a goal of 1e-9 (`pytest tests/apps/md/test_md_lammps.py -rP`). The energy drifted
  by 2.3e-5 in 10,000 timesteps, and by 0.9e-5 in LAMMPS.

### Many-body scenes

**Measured on the previous release.** The command is `python -m benchmarks.md.goals SCENE auto PEER`, on 2 × 16 cores with 4K frames. Each row is one run, and every check of its answers passed.
*True efficiency* is the time that one core would need for the whole job, divided by the cores' total time ([method](../benchmarks/README.md#many-body-scenes)).
These 32 CPUs are hardware threads of 16 cores, so a CPU is 1.3 to 1.6 times slower when all are busy. The table gives true efficiency both against one CPU of an idle machine, which is its strict definition, and against one CPU of a busy machine.

| Scene | Goal | True efficiency, strict | True efficiency, on busy cores | Share of the cores in tasks | Between results, s | Speed-up on LAMMPS (goal) |
|---|---|---|---|---|---|---|
| `uniform --steps 20`: 250,000 atoms | 0.93 | 0.57 **missed** | 0.94 | 0.93 | 1.28 | 1.19 (0.95) |
| `clusters --steps 20`: 250,000 atoms | 0.90 | 0.48 **missed** | 0.77 **missed** | 0.88 | 1.41 | 1.00 with `fix balance` (1.15) **missed** |
| `clusters --steps 16 --atoms 80000` | 0.90 | 0.57 **missed** | 0.77 **missed** | 0.84 | 0.35 | 1.55 with `fix balance` (1.15), 7.8 without (2) |
| `drift`: 300,000 atoms | 0.85 | 0.71 **missed** | 0.91 | 0.90 | 0.68 | Not measured |
| `drift --atoms 120000` | 0.85 | 0.67 **missed** | 0.90 | 0.84 | 0.28 | Between 1.0 and 4.4 with `fix balance` (1.3) |

- LAMMPS itself reaches 0.48 by the strict definition, in both scenes of 250,000 atoms. The VM's CPUs had to wait for their host during the larger `clusters`. The clusters do not move, which is the best case for `fix balance`.
- During `drift`, the work of a step rises 7.6 times in the simulation and 3.1 times in the analysis. The analysis is 51% of all the work.
- The smaller `drift` takes Lockstep 33.9 s, and LAMMPS (`lammps-rcb-time`) 150.6 s, of which only 19.7 s are LAMMPS's own. The rest is the analysis between its steps, on a grid of 7 × 7 × 7 that was not tuned.
  With a perfectly shared analysis LAMMPS would take 35 s, so the goal is **not shown**. LAMMPS without `fix balance` was not measured.
- In that scene `auto` is 1.03 times as fast as `static:10`, the only fixed split that was tried, which **missed** the goal of 1.3. Both costs rise together, so one split suits most of the run.

## Loose ends

- The 19 million atoms started in 36.8 s (50.3) at 265d1bd, and in 21.3 s (32.7) at fd2f739 on another VM. Whether the machine or the code made the difference is not known.
- In the campaign of faults, a commit before 265d1bd once took 30.7 s to return to work after a cut, with steps of 22 s. The promise covers steps of up to 15 s.
- After 1,000 deleted runs, the ledger had 423 bytes, the disks 788 bytes, the leader 20.3 MB and a vault 24.3 MB. So most of a vault's growth comes early.
