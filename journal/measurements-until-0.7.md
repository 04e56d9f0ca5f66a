# Measurements of releases 0.2.0 to 0.7.0

Each section of this page answers one question with its latest measurement, and every goal that is not met is marked **missed**.
[benchmarks/README.md](../benchmarks/README.md) defines the workloads and the other systems that are compared, and the [glossary](../docs/reference/glossary.md) defines Lockstep's own words.

- **Efficiency** is the share of all the cores' time that went to the program's own work.
- **Runs.** A pair such as 0.959 (0.957) is the median and the worst of several runs. A lone figure is one run. "Quick" runs (`--quick`) have a third of the
  steps, so their start and end cost about 0.02 more efficiency. The workloads were drawn from random seeds on which nothing was tuned.
- **Hardware.** Unless a section names other hardware, it is one AMD EPYC virtual machine (VM) with 32 vCPUs and Python 3.11 that ran nothing else. Several such VMs were used. They differ
  by up to 0.07 in efficiency with small tasks, so compare only figures in the same table.
- **Conditions.** Unless a section says otherwise, tasks burn CPU time, links use TLS, and each snapshot has two fsynced copies. "4 × 6 cores" means 4 nodes of 6 cores each.
- **Age.** Each section says which release it was measured on. **Figures from an earlier release have not been measured again, and may have changed.**
  [Later corrections](cost-of-corrections.md) have cost about 2% with tasks of 1 ms, and 6 to 14% for `md`.
  The [changelog](../CHANGELOG.md) lists the releases. *The previous release* is the one between 0.2.0 and 0.3.0.

## Real MD against LAMMPS

How does a run with default settings compare with LAMMPS alone, at the 1,200 atoms a core of a system that is spread widely?

**Measured on 0.7.0**, three runs each. The command is `python -m benchmarks.md.grain STUDY --quick`, on 2 × 16 cores. The figure is the speed as a multiple of the
[ideal peer's](../benchmarks/README.md#against-lammps-on-one-machine): LAMMPS (22 Jul 2025) under MPI, plus Lockstep's analysis shared perfectly. That peer saves nothing.
With `--quick` it has a skin of 1 Å. Without, it takes the best of several settings, which was a skin of 0.5 Å when 0.3.0 was measured, and is the harder comparison.

| Study | Goal | 0.7.0 | 0.3.0, against LAMMPS's best setting | Share of the cores in the simulation's tasks |
|---|---|---|---|---|
| `snap`, with a snapshot on every timestep | 1.1 | 4.88 (4.81) | 5.19 (4.82) | 0.43 |
| `meam` | 1.0 | 2.46 (2.44) | 2.42 (2.38) | 0.60 |
| `tersoff` | 1.0 | 1.79 (1.78) | 1.99 (1.89) | 0.50 |
| `eam` | 1.2 | 0.86 (0.82) **missed** | 0.80 (0.75) | 0.49 |
| `particle@500`: Tersoff with a global thermostat, in a nearly empty box | 1.0 | Not measured | 1.30 (1.27) | 0.45 in 0.3.0 |

The lead over LAMMPS comes from the [vectorised kernels](../docs/reference/potentials.md#vectorised-styles). On one core with AVX-512 they take a twentieth of the time of LAMMPS's code for SNAP, and a ninth for MEAM and Tersoff
([journal](md-vectorised-styles.md)). The runtime is still far from its limit here: about half of the cores' time is outside tasks, mostly in waits for the slowest neighbour.
EAM's timestep takes 2.1 ms, as two tasks of 0.55 ms with an exchange after each.

### Other studies and sizes

**Measured on 0.3.0**, in one run each, on the same cores. LAMMPS had only its first setting here (`--quick`): a skin of 1 Å, and `rcb` for an uneven system.
Nothing was tuned on `nvt`, `npt` or `bursts`.

![The speed as a multiple of LAMMPS's, from 300 to 100,000 atoms a core](../docs/images/grain.png)

| Study | Goal | Against the ideal peer |
|---|---|---|
| `nvt`: MEAM under a Nose-Hoover thermostat | | 2.26 |
| `npt`: EAM under a barostat, which needs a third exchange in each timestep | 1.0 | 0.62 **missed** |
| `lj` | 1.0 | 0.96 **missed** |
| `snap`, `meam` and `tersoff` in LAMMPS's own code (`vectorised = false`), as other styles run | 1.1, 1.0 and 1.0 | 0.98, 0.90 and 0.86, all **missed** |
| `coating@5000` | 1.1 | 3.26 |
| `film@5000` | 1.1 | 2.16 |
| `front@20000` | 1.1 | 1.44 |
| `bursts@20000` | 1.1 | 1.10 |

The median of those four uneven studies is 1.8, against a goal of 1.5. EAM **missed** the goal of 1 with 300 atoms a core (0.57) and with 100,000 (0.92).
These ratios need cores that nothing else takes. On a VM whose host withheld up to a quarter of its CPU time, `nvt` fell to 1.06, and `meam` in LAMMPS's code to 0.58.

### Costs that rise at different times

**Measured on 0.3.0.**

- In [`boiling.toml`](../examples/md/boiling.toml) the two costs rise at different times. There `auto` is 1.31 to 1.67 times as fast as the best fixed split (goal 1.3), in four rounds of `python -m benchmarks.md.splits` on 2 × 8 cores.
  The first round tried all seven splits, and the others the best two. The policy `lend` is as fast as `auto`.
- `lockstep demo` takes 108 s on 16 cores, after loading (one run). A step's simulation rises from 4.3 to 20 core-seconds, and as that falls again its analysis rises from 3.7 to 10.
  Tasks fill 0.78 of the cores, which **missed** the goal of 0.80: waits take 5%, and the runtime 16%. On 2 cores the small demo takes 56 s.

## Uneven and changing load

How busy do the cores stay when costs drift, or differ from place to place?

**Measured on 0.3.0 and the previous release in turns**, with `python -m benchmarks run WORKLOAD --seed N` on 24 cores, while sleeping tasks used the VM's other 8 vCPUs. Each run has its own seed.
All but `spot-heavy` are quick runs, whose goals are those of full runs. Latency is the time from a step being simulated until its result is visible. Both releases gave the same results.

| Workload | Goal | Efficiency of each run | The previous release | Median latency, s, at worst |
|---|---|---|---|---|
| `drift` | 0.95 | 0.950, 0.950 | 0.950, 0.953 | 0.37 |
| `spot` | 0.90 | 0.908, 0.924 | 0.916, 0.909 | 0.73 |
| `slow` | 0.90 | 0.908, 0.916, 0.898 (**missed** in one) | 0.906, 0.902, 0.907 | 0.95 |
| `zipf` | 0.90 | 0.927, 0.923 | 0.927, 0.924 | 0.84 |
| `sharp` | 0.92 | 0.929, 0.907 (**missed**), 0.935 | not run, 0.915, 0.927 | 0.74 |
| `spot-heavy` | 0.88 | 0.647, 0.662, 0.758 **missed** | 0.590, 0.635, 0.731 | 0.85 |

- In `spot-heavy` each task has 5.6 MB of input. Saving takes 7 to 9% of the cores, and shipping about 5%. Another 6 to 15% wait for the two steps that a move takes to follow the spot.
- With uneven load, results come later than they could, because the policy `auto` [keeps some analysis back](contested-core.md) to fill the simulation's waits.

### Workloads drawn at random

**Measured on 0.3.0, in a simulation** in which shipping and moving have their prices and saving is free. `python -m benchmarks.balance 3001 42` plays six workloads of each kind once, on 2 to 32 nodes.
Both tables of this section precede the rule that leaves a moving spot to shipping, which applies only above 17 nodes.

| | Even | Unequal machines | One slow node | Skew | Moving spots | Jumping spots | Spots on unequal machines | All |
|---|---|---|---|---|---|---|---|---|
| Mean efficiency | 0.978 | 0.959 | 0.956 | 0.952 | 0.934 | 0.842 | 0.945 | 0.938 |
| The worst run, or for all the worst tenth | 0.961 | 0.883 | 0.921 | 0.918 | 0.796 | 0.470 | 0.895 | 0.729 |

The worst runs have 24 or 32 nodes, a spot of five to ten times the cost, and tasks that cost a quarter of their time to ship. Where such a spot jumps, moves can lose more than they gain ([journal](rates.md)).

## Against simpler policies

What does the default [policy](../docs/internals/architecture.md#moving-cores-and-work), `auto`, gain over the simpler ones?

**Measured on 0.3.0**, in one run each of `python -m benchmarks run spot --quick --cluster 8 2 --policy POLICY`, on 16 vCPUs of a busy VM. The goal is twice the best other policy.

| Policy | `auto` | `lend` | `turns` |
|---|---|---|---|
| Efficiency | 0.858 | 0.414 | 0.406 |

When all nodes have the same load, `auto` was level with `lend` in [0.2.0](earlier-measurements.md), and 1.38 times the best fixed split.

## What each mechanism adds

`auto` grants cores, lends cores, ships tasks and moves partitions. What is lost without each of these?

**Measured on 0.3.0**, like the table above, with `--policy auto:no-grants` and so on.

| | `auto` | `no-grants` | `no-lend` | `no-ship` | `no-move` |
|---|---|---|---|---|---|
| Efficiency | 0.858 | 0.861 | 0.655 | 0.625 | 0.859 |
| Tasks shipped | 1,191 | 1,056 | 1,309 | 0 | 2,098 |

Lending and shipping bring the gain, and grants add nothing to it. Moves halve the shipping here. They matter where tasks have large inputs: a simulated `spot-heavy` loses 0.11 to 0.15 without them.

## Against other systems

How does Lockstep compare with other ways to run the same task graph?

**Measured on 0.2.0 and not since.** The command is `python -m benchmarks run WORKLOAD --policy PEER`, with 24 cores and one run each, against Dask 2027.1.0, Ray 2.61.0 and ADIOS2 2.12.1. **None of the other systems saves a
snapshot, keeps a second copy or encrypts.** The cells give the efficiency, and all systems gave the same results. Empty cells were not measured.

| Workload | Lockstep | Dask | Ray | Thread pools | ADIOS2 | Simulate, then analyse |
|---|---|---|---|---|---|---|
| `drift` | 0.955 | 0.564 | 0.683 | 0.913 | 0.671, at its best split | 0.914 |
| `spot` | 0.946 | 0.550 | 0.703 | 0.403 | | |
| `zipf` | 0.948 | 0.489 | 0.717 | | | |
| `slow` | 0.944 | 0.605 | 0.683 | | | |
| `drift-2ms`, quick | 0.915 | 0.116 | 0.191 | 0.606 | | 0.748 |

The goals are to be behind none of them, and to reach twice the better of Dask and Ray with tasks of 2 ms, where Lockstep reaches 4.8 times.
The last three columns dispatch their tasks on Python threads, which a compiled MPI code would beat with tasks of 2 ms.

## Small tasks

How short can a task be before the runtime's own work dominates?

**Measured on 0.3.0** with 2 × 8 cores, in one to three runs each. The last row is from 0.2.0, with 24 cores and four runs.

| Measurement | Command | Goal | Measured |
|---|---|---|---|
| Efficiency with tasks of 1 ms and 2 neighbours | `python -m benchmarks run small-ring-1ms-2x16`, at half its size | 0.92 | 0.903 **missed** |
| Efficiency with tasks of 1 ms and 26 neighbours | `python -m benchmarks run small-grid-1ms-2x16`, at half its size | 0.85 | 0.820 (0.815) **missed** |
| Time for 1 KB to pass between tasks on two nodes | `python -m benchmarks.hop` | 120 µs more than bare TLS | 22 µs more |
| The shortest task that still gives an efficiency of 0.5 | `python -m benchmarks metg --quick` | A tenth of Ray's and Dask's | 0.18 ms (0.24). On another VM, Ray needs 5.5 ms and Dask 18 ms. |

In real MD on 2 × 16 cores, a worker spends about 65 µs around each task, which **missed** the goal of a few tens ([journal](links-on-idle-cores.md)).
Keeping blocks write-once costs a task 2.4 µs with 3 inputs and 8 µs with 28, against a goal of 20 µs.
On the previous release, a step that computes next to nothing took 1.39 ms, which **missed** the goal of 0.3 ms.

## Large snapshots

What does it cost to save gigabytes in every step?

**Measured on 0.2.0 and not since.** The command is `python -m benchmarks run 'snapshot-*'`, with three runs each. The last column is the CPU time of all vaults, the processes that write and send the copies. Its goal is 3 core-seconds a GB.

| Workload | Goal | Measured | Saving, core-s/GB |
|---|---|---|---|
| `snapshot-cluster`: efficiency with 1.5 GB a step, on 24 cores | 0.88 | 0.933 (0.888) | 2.3 (4.1, **missed**) |
| `snapshot-node`: efficiency with 1.5 GB a step on each node, on 2 × 16 cores | 0.88 | 0.899 (0.845, **missed**) | 2.5 (4.1, **missed**) |
| `snapshot-disk`: the share of the disk's 5.5 GB/s that Lockstep uses | 0.9 | 0.696 (0.695) **missed** | 2.8 (2.8) |
| `snapshot-block`: one block of 2.2 GB, in one quick run | It works. | It works, at an efficiency of 0.50. | 3.4 |

The worst runs all had the same seed, and each was also the first run on a fresh VM. Which of the two is the cause is not known.
These disks take about 4 GB/s from Lockstep, whatever their own limit, and more streams did not help ([journal](bulk-transfers.md)).

### Vaults alone

**Measured on 0.2.0 and not since.** `python -m benchmarks.vault ARGUMENTS` saves without any task. These are three runs each, on a VM of 8 vCPUs.

| Arguments | Goal | Measured |
|---|---|---|
| `bulk /dev/shm --gb 0.75`: both writes and the transfer | 3 core-s/GB | 1.78 (2.28) over seven steps. The second step alone takes 4 to 7. |
| `bulk DIR --gb 1`: the same on ext4 | 3 core-s/GB | 1.72 (1.87) over seven steps |
| `paced DIR`: 6.6 MB a step on each node | 0.15 cores for 4 vaults | 11.7 (12.5) core-ms a step, which is 0.10 cores |
| `huge DIR`: one block of 4 GiB | It works. | 6.6 s (11.9), with 15 MB of private memory |

## Crystal structure

The command is `python -m benchmarks.render.structure`, on one core of a busy machine. The figures are medians of nine repeats, from the one of three runs that had the lowest ratio, in µs for each atom, with the search for neighbours.
The goal is twice the speed of LAMMPS's `cna/atom`.

| Scene | Lockstep | LAMMPS | Ratio |
|---|---|---|---|
| Structure, fcc | 0.84 | 1.76 | 2.1 |
| Structure, bcc | 0.69 | 2.76 | 4.0 |
| Structure, without order | 0.54 | 1.39 | 2.6 |
| Centrosymmetry, fcc (one run) | 0.81 | 2.29 | 2.8 |

## Checkpoints

What does a [Slurm job's checkpoint](../docs/operating/slurm.md#checkpoints) cost the run that goes on meanwhile?

**Measured on the previous release and not since.** The command is `python -m benchmarks.checkpoints --gb 1.5 --cores 16 --window 4 --pairs 1`, with six runs. A run with steps of 3.2 s fills 2 × 16 cores, and the
checkpoint's writer shares those cores and the nodes' ext4 disk. No parallel file system was measured.

| For a checkpoint of 1.5 GB | Goal | Measured |
|---|---|---|
| The time that it takes | | 5.9 s (11.4) |
| The delay to the run | | 0.16 s (0.64) |
| That delay as a share of the run, at the default period | 2% | 0.03% (0.11%) |
| The work that a killed job can lose: one period and one checkpoint's time | 15 minutes | 9.9 minutes (10.2) |

## What runs leave behind

What do kept snapshots, stored results and deleted runs cost?

**Measured on the previous release and not since.** The command is `python -m benchmarks.storage MODE`. It used virtual cores on one busy machine, whose one disk all nodes and the output folder shared.

| Mode | Question | Goal | Measured |
|---|---|---|---|
| `kept` | How much slower are steps of 0.5 s if every 100th snapshot of 100 MB is kept? This is extrapolated from keeping every 5th, in three pairs of runs. | Under 2% | 0.1% to 0.6% |
| `kept --step-s 0 --steps 100 --keep-every 10` | The same, for a run that computes nothing and only waits for the disk | Under 2% | 1.6% to 4.6% **missed** |
| `spread` | Where do 640 results of 2.3 MB (1,472 MB in all) lie on 8 nodes? | On all nodes | Each node has 294 to 442 MB, and a reader gets 370 MB/s. |
| `deleted` | What do 10,000 deleted runs leave on two nodes, against 10 deleted runs? Every 20th ran to its end, and most were deleted after their upload. | | The ledger has 5 keys of 424 bytes (against 418), and the disks 10 files of 816 bytes (736). The leader takes 20.6 MB (19.6), an agent 19.0 MB (19.0), and a vault 26.3 MB (16.1) with 6 file descriptors (6). |

## Frames on one core

**Measured on 0.2.0 and not since**, in three runs each. The command is `python -m benchmarks.render`, at 1080p with 4 samples a pixel. A frame's time includes building the scene. Lockstep also
traces 16 occlusion and shadow rays for each lit point, while Mitsuba 3.9.1 traces only the camera's rays. The goal is to be level with it.

| Measurement | Lockstep | The other program |
|---|---|---|
| A frame of 108,000 spheres, CPU-seconds | 0.18 (0.27) | Mitsuba 0.35 (0.36) |
| A frame of 1,000,188 spheres, CPU-seconds | 0.37 (0.40) | Mitsuba 1.40 (1.55) |

## Large files

**Measured on the previous release.** The commands are `python -m benchmarks.md.large_files start` and `keep --cells 63`, on 2 × 16 cores, with three runs except in the last row. The data file has 19 million atoms in 2.64 GB.

| Measurement | Goal | Measured |
|---|---|---|
| The time from the command to the first result, with `--no-export` | 30 s | 36.8 s (50.3) **missed** |
| The most private memory of a process that parses or sends the file | | 99 MB |
| `export` of that snapshot as a data file | | 11.1 s (12.0), with 273 MB in each process |
| What `keep_every = 100` adds to 200 steps of a million atoms | Under 2% | One pair of runs took 46.6 s with it and 52.0 s without, so the noise hides the cost. |

Both nodes shared one disk, and waited for it for about 11 s of each start ([journal](md-large-files.md)).

## Real MD on many machines

How does `md` compare with LAMMPS under MPI on the same separate machines?

**Measured on 0.3.0** with [`benchmarks.scale.ideal_peer`](../benchmarks/README.md#against-lammps-on-many-machines), on VMs that each gave 7 of their 8 vCPUs to both programs.
The *ideal peer* is LAMMPS's fastest run, plus Lockstep's analysis shared perfectly. The steady state leaves out the first six results and the last three.

The VMs differ in speed, and their traffic goes through tunnels with a round trip of 3 ms. That hurts LAMMPS more than Lockstep, because its timestep waits for more messages in a row.
**On a fast network, expect smaller ratios**, above all for MEAM.

The rows with `vectorised = false` run LAMMPS's own code for the potential, and so measure the runtime alone. Figures are medians, with the worst run in brackets.

| Job | VMs | Runs: Lockstep, LAMMPS | First result, s | Steady step, s | LAMMPS, s | In tasks | Against the ideal peer | With the start | Goal |
|---|---|---|---|---|---|---|---|---|---|
| SNAP, 1,200 atoms a core | 16 | 3, 3 | 0.9 | 0.096 (0.110) | 0.261 | 0.11 | 2.74 (2.38) | 2.67 | 1.3 |
| The same with `vectorised = false` | 16 | 3, 3 | 1.3 | 0.244 (0.249) | 0.261 | 0.72 | 1.09 (1.07) | 1.03 | 1.3 **missed** |
| MEAM, 1,200 atoms a core, 50 timesteps a step | 16 | 3, 2 | 1.3 | 0.53 (0.59) | 3.30 | 0.22 | 6.19 (5.65) | 5.94 | 1.0 |
| The same with `vectorised = false` | 16 | 3, 2 | 2.6 | 1.52 (1.54) | 3.30 | 0.47 | 2.17 (2.15) | 2.00 | 1.0 |
| `clusters`, 2 million atoms; LAMMPS with `rcb` | 16 | 3, 1 | 4.5 | 0.76 (0.94) | 3.07 | 0.21 | 4.05 (3.29) | 3.45 | 1.5 |
| The same with `vectorised = false` | 16 | 2, 1 | 8.5 and 9.8 | 2.18 and 2.23 | 3.07 | 0.89 | 1.42 and 1.39 | 1.34 and 1.28 | 1.5 **missed** |
| `drift`, a million atoms | 16 | 2, 0 | 2.3 | 0.86 in both | | 0.53 | | | 0.80 in tasks **missed** |
| SNAP, 19 million atoms | 64 | 1, 1 | 6.7 | 1.37 | 7.47 | 0.25 | 5.49 | 5.33 | 1.9 |
| The Lennard-Jones melt, 19 million atoms, 50 timesteps a step | 16 | 1, 0 | 20 | 6.39 | | 0.53 | | | 3.4 s **missed** |
| The same with 10 timesteps | 16 | 1, 0 | 9.6 | 3.17 | | 0.37 | | | 1.7 s **missed** |
| The same with 1 timestep | 16 | 1, 0 | 6.4 | 2.35 | | 0.21 | | | 1.0 s **missed** |

With its own kernels, `md` mostly waits on these VMs: for halos, and with 19 million atoms on every timestep for the snapshot's copies. The small SNAP crystal has only 8 partitions, so half of the VMs own none.
One node of the melt sent 8.2 MB for each further timestep, which **missed** the goal of 6 MB. The melt's goals are half of what 0.2.0 took on other VMs of this kind.

LAMMPS did not balance its load on the 64 VMs. Repeated runs had the same results and frames, byte for byte, and the total energy agreed with LAMMPS's to 2% wherever LAMMPS ran.
The [journal](lab-scale.md) says where the time goes.

## The lab's whole graph

Does `md` keep 512 nodes of 32 cores busy, and what does a lost machine cost there?

**Measured on 0.3.0, with sleeping tasks** on virtual cores, by that release's `python -m benchmarks.scale lab`. The 19 million atoms, their halos,
snapshots and 4K frames are real, and the potential sleeps for its cost. Steps go from 3 s to 15 s and back, and one node in 64 is four times slower. Each VM holds 8 nodes.

| Nodes | VMs | Load and faults | Runs | First result, s | Efficiency (goal 0.85) | In tasks after the start | Recoveries without a fault |
|---|---|---|---|---|---|---|---|
| 512 | 64 | Even in space | 1 | 18 | 0.93 | 0.95 | 0 |
| 512 | 64 | The cost rises three times as much in an eighth of the box | 1 | 15 | 0.93 | 0.94 | 0 |
| 125, with a quarter of the atoms | 16 | Two machines lose power at the peak | 1 | 14 | 0.87 | 0.86 | 0 |

A step at the peak has 15 s of work. The goal for the longest gap between results is 4 s more than a step.

| What loses power | Among 512 nodes, s | Among 125 nodes, s |
|---|---|---|
| Nothing | 18.1, and 22.5 with the hot spot | 20.9, before the first fault |
| A machine with 8 nodes | 26.3 **missed** | 16.4 |
| Then the leader's machine, with an etcd member and 8 nodes | 17.1 | 23.1 **missed** |

The two whole runs of 512 nodes had the same results and frames, byte for byte. So had the run with faults, which was stopped after 14 of its 24 steps.
Another run of 512 nodes failed in its first step, when a task crashed. A race that could damage a shipped block has been mended since, and these runs have not been repeated.
In the runs without faults, five turns of the leader and five of all the agents took over 0.2 s of CPU time, and the longest took 0.31 s. That **missed** the goal of none.

## On separate machines

Does the efficiency hold when the nodes are on separate machines?

**Measured on 0.2.0 and not since.** The command is `python -m benchmarks.scale submit drift --shape N 2`, with nodes of 2 cores and three runs each. The machines are AMD EPYC VMs whose speeds differ by up to a factor of 2.
Their traffic goes through tunnels that run on their own CPUs, with a round trip of 1 to 2 ms. The goal is an efficiency within 0.05 of one machine's.

| Nodes | One machine with 2 CPUs for each node, one run | VMs with a third vCPU | VMs with 2 vCPUs |
|---|---|---|---|
| 4 | 0.885 | 0.945 (0.940) | 0.885 (0.884). These VMs are 94% busy, with 9,000 packets a second in the tunnel. |
| 16 | 0.884 | 0.963 (0.944) | |

Three VMs of 4 cores were kept saturated for 30 minutes (`python -m benchmarks.recovery saturation`). No node was taken for dead, and the leader did not change.

## Time to recover

How long does a fault hold up a run?

**Measured on 0.2.0 and not since.** The command for the first six rows is `python -m benchmarks.recovery run --jobs 16`, with etcd, 4 × 2 virtual cores and **sleeping tasks** in steps of 0.4 s.
The last three rows are older, from the development of 0.2.0. They come from [`python -m tests.faults`](../docs/internals/fault-tests.md#on-separate-machines) on ten VMs of 2 cores, with etcd and CPU-burning tasks.

| Event | Trials | Goal | Seconds |
|---|---|---|---|
| The pause in results when a machine dies at peak load | 20 | 4 s and one step | 2.97 (3.71) |
| The same, when that machine has the leader, a member of etcd and a node | 20 | 4 s and one step | 3.11 (3.73) |
| The pause when the leader is killed. No work was repeated. | 20 | 4 s | 2.41 (2.80) |
| The pause when the leader freezes. No work was repeated. | 20 | 4 s | 2.38 (2.78) |
| From the end of a network cut until both programs finish work on that node | 20 | 5 s | 0.83 (1.52) |
| The same with steps of 15 s | 20 | 5 s. The promise is 30 s. | 1.53 (9.04), **missed** in one |
| On ten VMs: from the end of a cut until both programs finish work on that node | 10 | | 1.4 (2.4) |
| On ten VMs: the pause when a controller's machine is cut off, with steps of 0.7 s | 8 | | 3.2 (3.9) |
| On ten VMs: after a power cut, from the processes' start until every node works | 9 | | 6.0 at worst |

### Power cuts

How often does a run [wait for an operator](../docs/reference/guarantees.md#when-a-run-waits-for-you) after the whole cluster has lost power?

Measured on 0.3.0, **in the simulation**, with `python -m benchmarks.recovery power-cuts 2 3 4 8 16 64` and `power-cuts 128 512 --trials 4`. One run uses every machine, and the power fails at a random moment.

| Machines | All machines return | One stays off | One stays off after `cluster stop` |
|---|---|---|---|
| 2 | 0 of 20 | 20 of 20 | 20 of 20, since a run needs two machines |
| 3, 4, 8, 16 and 64 | 0 of 20 each | 20 of 20 each | 0 of 20 each |
| 128 and 512 | 0 of 4 each | 4 of 4 each | 0 of 4 each |

### The leader during a recovery

For how long does the recovery of a run with 65,536 partitions on 512 nodes keep the leader from all else? The goal is 0.2 s, a tenth of its lease.

Measured on 0.3.0 with `python -m benchmarks.recovery leader --lost N`: a real controller with TLS and SQLite, and stand-ins for the nodes. The machine was shared with other work.
The figure is the CPU time of the longest round of the leader's event loop.

| Nodes lost | Runs | Seconds |
|---|---|---|
| 1 | 8 | 0.09 (0.28), **missed** in one, while other work crowded its CPUs |
| 100 | 8 | 0.09 (0.19) |

## Many nodes

Do the runtime's decisions hold up with hundreds of nodes?

**Measured on 0.2.0 and not since, with sleeping tasks.** Each node has 32 virtual cores, so these figures measure the runtime and not a CPU's throughput.
The rows with one machine are one run each of `python -m benchmarks run nodes-N-LOAD`. The rows with 64 VMs use `python -m benchmarks.scale submit`, and have two runs at 512 nodes. The goals are in the headings' brackets.

![Scaling with the number of nodes](../docs/images/scaling.png)

| Nodes | Machines | Load | Efficiency (0.93 on drift, else 0.85) | Time to start, s (60) | The leader's cores (0.5) | MB a node (80) | File descriptors a node |
|---|---|---|---|---|---|---|---|
| 8 | 1 | drift | 0.970 | 1 | 0.02 | 78 | 78 |
| 8 | 1 | spot | 0.859 | 1 | 0.02 | 81 **missed** | 85 |
| 8 | 1 | slow | 0.820 **missed** | 1 | 0.02 | 78 | 81 |
| 64 | 1 | drift | 0.980 | 3 | 0.08 | 77 | 109 |
| 64 | 1 | spot | 0.918 | 2 | 0.06 | 80 | 109 |
| 64 | 1 | slow | 0.882 | 2 | 0.08 | 76 | 109 |
| 512 | 1 | drift | 0.920 and 0.874 **missed** | 19 | 0.32 | 60 | 110 |
| 512 | 1 | spot | 0.729 **missed** | 18 | 0.31 | 88 **missed** | 127 |
| 512 | 1 | slow | 0.650 (0.645) in four runs **missed** | 16 | 0.30 | 81 **missed** | 129 |
| 512 | 64 | drift | 0.979 and 0.972 | | 0.15 | 97 **missed** | 128 |
| 512 | 64 | spot | 0.862, and just under 0.850 | | 0.15 | 99 **missed** | 128 |
| 512 | 64 | slow | 0.830 and 0.825 **missed** | | 0.19 | 86 **missed** | 128 |
| 1,000 | 64 | drift | 0.904 **missed** | | 0.31 | 96 **missed** | 143 |
| 1,000 | 64 | spot | 0.760 **missed** | | 0.31 | 101 **missed** | 143 |
| 1,000 | 64 | slow | 0.664 **missed** | | 0.38 | 98 **missed** | 149 |

- On 0.3.0, five steps of `nodes-64-spot` on 16 vCPUs gave 0.811, as did the previous release. Its full run gave that release 0.874 (0.873) on 32 vCPUs, and the goal of 0.93 is **not shown**.
- **In a simulation** of 0.3.0 on 1,000 nodes of 8 cores (`python -m benchmarks.balance.large`), one run of 12 steps each gave 0.962 with drift (goal 0.95),
  0.844 with a hot spot (goal 0.88, **missed**, before a moving spot was left to shipping), and 0.912 with slow CPUs (goal 0.88). Those CPUs are known to be slow from the start, and halos cost nothing there.
- A node's own processes take about 0.05 of a core, so 512 nodes overload one machine with 32 vCPUs, and 1,000 do not fit on it. The worse `drift` run on that machine went through one recovery
  without a fault, whose cause was not recorded. Its results were right.
- A node takes more memory on the VMs, since only 8 to 16 nodes share their libraries there. The results were the same on one machine and on many.
- Slow nodes kept their partitions for 5 of a run's 16 steps, because 0.2.0 placed partitions four steps ahead. With steps of 3 s, a round of halos is only two waves of tasks,
  which leaves little time to ship them. Why 1,000 nodes lose more is not known, as their VMs were only 50 to 65% busy ([journal](scale.md)).

### Faults among 512 nodes

**Measured on 0.2.0 and not since, with sleeping tasks** in steps of 3.5 s. The cells give the longest gap between results, and the goal is 10 s. The command on one machine, which was overloaded, is `python -m benchmarks.scale faults`.
The VMs have two trials of `python -m benchmarks.scale watch`, whose results equalled those of a run without faults. No healthy node was taken for dead, and each loss took one recovery.

| Fault | One machine | New connections a node | 64 VMs |
|---|---|---|---|
| The leader is killed. | 5.7 s | 18 | 3.6 and 4.2 s |
| The leader is frozen for 12 s. | 5.7 s, and the nodes refused 48 late grants | 0 | 4.2 and 4.9 s |
| A machine with 16 nodes dies (8 nodes on the VMs). | 9.6 s | 9 | 7.7 s, or 10.0 s if it sends no TCP resets |
| A fifth of the nodes are cut off, and come back. | 15.2 s **missed** | 19 | 10.5 and 11.8 s **missed** |

After a cut, the leader took 3.2 s to notice it and 1 s to recover. The rest was one step in which the partners of the lost nodes had twice their usual work.
Later releases spread that work over the surrounding nodes, which has not been measured at this size.

### Estimates for 512 nodes of 32 real cores

Lockstep has not run on such a cluster. These estimates rest on figures of 0.2.0.

| Quantity | Estimate | What it rests on |
|---|---|---|
| The leader's load | A seventh to a third of a core | It was measured with 512 real node processes. |
| Efficiency with drifting costs and tasks of 20 ms or more | 0.93 to 0.96 | It is extrapolated from 512 nodes with sleeping tasks, and from 24 cores with CPU-burning ones. |
| Efficiency with a hot spot or with slow nodes | 0.80 to 0.85 | It is extrapolated from sleeping tasks with small inputs. Tasks with large inputs are harder to ship. |
| Saving 1.5 GB on each node every 3 s | About one core and 1 GB/s of disk on each node | It was measured on 2 × 16 cores over loopback. A real network and real disks are untested. |

## Long runs

Does anything grow in 100,000 steps?

**Measured on 0.2.0 and not since, with sleeping tasks.** One run of `python -m benchmarks.scale long --virtual-cores` had 4 nodes and etcd on a VM of 8 vCPUs. It made 235 steps a second, against a goal of 100.

| Step | Lockstep's memory, MB | etcd's memory, MB | File descriptors | Ledger, MB | etcd's log, MB | Snapshots, MB | A recovery, s |
|---|---|---|---|---|---|---|---|
| 1,000 | 394 | 180 | 579 | 2.4 | 128 | 3.2 | 0.20 |
| 20,000 | 414 | 249 | 544 | 3.1 | 128 | 3.9 | |
| 100,000 | 426 | 258 | 543 | 3.2 | 128 to 192 | 4.3 | 0.16 |

The goal is to stay as at step 1,000, and memory **missed** it. etcd keeps its last 5,000 entries, and Lockstep's processes gain 8%, most of it early. The stored results and the logs of costs grow by 1.4 KB a step.

## Sharing

How well do 40 users share a cluster?

The first row is from **0.3.0, in a simulation** of 32 × 16 cores (`python -m benchmarks.sharing.simulated bursts 0 1 6`).
The others were **measured on 0.2.0 and not since, with sleeping tasks**, by `python -m benchmarks.sharing CASE` with 32 × 16 virtual cores on a VM of 8 vCPUs.

| Case | Goal | Measured |
|---|---|---|
| `bursts`: 40 runs of very different sizes in four bursts, the work bound ÷ the time until all are done, 3 seeds | 0.85 | 0.91 (0.83, **missed** in one) |
| `crowd`: the efficiency with 40 users, for as long as some run is waiting | 0.90 | 0.952, or 0.834 with the start and the tail |
| `first`: the time to a run's first result on an idle cluster, 7 trials | 2 s | 0.49 s (0.52) |
| `flood`: the same after another user has submitted 20 runs, 3 trials | No delay | 0.68 s (0.72), which **missed** by 0.2 s, though the run is never queued |
| `viewers`: the efficiency under 40 dashboards without images, 3 pairs of runs | No slowing | 0.950 (0.904), against 0.949 (0.948) without viewers. The measurement has a resolution of 0.047. The leader takes 0.03 of a core. |

## Stability of the control

Do stale reports make the cores oscillate, and does one slow node starve the others?

**Measured on 0.3.0, in a simulation** with a free network, by one run of `python -m benchmarks.control --nodes 16 --cores 8 --seconds 150`. It compares Lockstep with a naive controller, which chases the whole run's progress and has no
lending and no lag limit. The rates leave out the first 9 s. The tests check the first three rows on 512 nodes.

![Both control failures, under a naive controller and under Lockstep](../docs/images/control.png)

| Measurement | Goal | Naive | Lockstep |
|---|---|---|---|
| With stale reports: the cores that change owner in a second | Under 0.5%, and 20 times fewer than the naive controller | 11.70% | 0.05% |
| With one node 10 times slower: the analysis's cores on a healthy node | 3.2 | 1.0 | 3.1 |
| With that node: the snapshots on the fullest node | 18 GB at most | 33 GB | 10.5 GB |
| With that node: the steps that were published, against 45 without it | 36 | 1 | 30 **missed** |

No task was interrupted. Each node has one partition, and each task reads its whole block of 750 MB. The slow node's first step takes 30 s, since no task's cost is known yet.
After that one node has two partitions, and can send their blocks to only about three others in a step. With the CPU time of those transfers counted, 19 steps are published.

## Under faults

Did any promise break in long campaigns of faults? [Guarantees](../docs/internals/fault-tests.md) describes the tests, and what they excuse.

**Measured on 0.3.0.**

| Campaign | Size | Broken promises |
|---|---|---|
| `python -m tests.simulation`, in all five modes | 15,620 seeds while the simulation still had a model of the vault, and 780 with the real one | 36 seeds failed. Each cause was mended, in the system or, for one seed, in its check. None of the last 480 failed. |
| Real processes on one machine, judged from what clients saw | 165 faults, among them nine wiped disks with a restored or lost ledger. Another 28 runs, mostly of `md`, were compared byte for byte across clusters and faults. | None |
| Real processes on 8 VMs | 45 faults, with power loss, cuts and a destroyed machine | None |

The checker of the last two rows is not in this repository, and was written without the code that it judges. The slowest return to work after a cut took 14.4 s. Steps of 15 s were tried only in the simulation.

## Starting

**Measured on earlier releases and not since**, except for `make setup-dev` and `.ci/run`.

| Command | Goal | Measured |
|---|---|---|
| `lockstep --help` | 0.3 s | 0.05 s (0.07) |
| `make setup-dev`, with compiling | | 67 s |
| `.ci/run`, on 32 cores that also had other work | | 12 minutes |
| `lockstep cluster start`, for three hosts over SSH with etcd | | 2.9 s (3.2) |
