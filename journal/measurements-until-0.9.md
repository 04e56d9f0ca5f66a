# Measurements of 0.8 and 0.9

The performance page had these until 0.9.2. [Earlier ones](measurements-until-0.7.md) have a page of their own.

## The main job

Atoms cluster, so that a step's simulation goes from 3 to 15 s, and at another time a scene triples its analysis. These are steps an hour of [`python -m benchmarks.main_job`](../benchmarks/README.md#the-main-job) under 0.9.1, on 2 × 16 cores of an AMD EPYC virtual machine. Each figure is one run.

| | `auto` | `turns` | The best fixed split that ran | The ideal peer |
|---|---|---|---|---|
| As a run file | 352, 344, 320 | 366 | 299 | 352, 284 |
| As a script | 285, 284 | 293 | 297 | The same |

Under `auto`, 0.83 of the cores do useful work for the run file, and 0.66 for the script. On 128 machines of 7 cores, a shorter form has 0.17. [The journal](where-the-time-goes.md) says where the rest goes.

## Real MD against LAMMPS

These figures are from 2 × 16 cores of an AMD EPYC virtual machine. The runs last 2 to 7 s, and include starting the ranks.
LAMMPS (4 Feb 2025) is tuned: it has its INTEL or OPT package in double precision, and the fastest of several skins or balancers. `python -m benchmarks.md.grain STUDY --repeats 3 --step-s 0.25` makes such a comparison.

| Atoms a core | LJ | EAM | EAM, `npt` | SW | Tersoff | MEAM | SNAP |
|---|---|---|---|---|---|---|---|
| **1,200** | 1.25 (1.02) | 1.01 (1.01) | 0.88 (0.82) | 0.77 (0.76) | 0.92 (0.85) | 2.31 (2.25) | 3.51 (3.44) |
| Release 0.7.0 | 0.70 (0.59) | 0.64 (0.59) | 0.43 (0.41) | 0.43 (0.42) | 0.60 (0.55) | 1.86 (1.71) | 4.05 (3.98) |
| Goal | 1.5 | 1.5 | 1.3 | 1.2 | 1.5 | 4 | 4 |
| **30,000** | 0.88 (0.86) | 0.75 (0.70) | 0.64 (0.64) | 0.54 (0.54) | 0.63 (0.60) | | |
| Release 0.7.0 | 0.74 (0.64) | 0.64 (0.60) | 0.57 (0.54) | 0.41 (0.40) | 0.51 (0.46) | | |
| Goal | 2 | 2 | 2 | 1.5 | 2 | 4 | 4 |

The empty cells have not been measured in this way. The uneven studies `film` and `bursts` reach 1.17 (1.10) and 1.57 (1.53), where 0.7.0 has 0.63 and 0.92, and the goal is 2.

**Every goal is missed,** and SNAP, whose steps have one timestep, takes 15% longer than in 0.7.0. Between 0.49 and 0.79 of the cores' time is in tasks, and for SNAP 0.33, where the goal is 0.8. The largest loss is waiting among the ranks.
The lead for MEAM and SNAP comes from the [vectorised kernels](../docs/reference/potentials.md#vectorised-styles).

## Scripts as gangs

Here the peer is `mpiexec -n 32` with the same LAMMPS wheel that the gang runs, on 4 × 8 cores of an AMD EPYC virtual machine.
`python -m benchmarks.lammps.ideal_peer` makes the comparison, with steps about twice as long as these. Each step saves the script's whole state. All four **miss** the goal of 0.95.

| Script | LAMMPS | Once under way | With the start |
|---|---|---|---|
| Long-range charges | 29 s | 0.79 (0.64) | 0.77 (0.60) |
| Molecules under shear | 22 s | 0.78 (0.74) | 0.76 (0.73) |
| An indenter | 24 s | 0.85 (0.84) | 0.83 (0.83) |
| ReaxFF | 36 s | 0.79 (0.75) | 0.76 (0.70) |

Most of the loss is the ranks' waiting for each other. On such machines, two runs of LAMMPS alone have differed by a third or more.

The scripts in the tables below were timed with 0.8.0, which used [replays](../docs/reference/gangs.md#states-and-replays) and saved a large state only about every 8 s. They cost more now, above all with many atoms.

## Whole jobs

These are the seconds from start to exit on the same 32 cores, with compiled kernels, as a command / from Python. Each is one run of `python -m benchmarks.interfaces`, and a job has five steps of 20 timesteps.

| Atoms | `md` | A script with charges and tilt | Analysing its dump | Its export | A sweep of four `md` runs | Steering |
|---|---|---|---|---|---|---|
| 4,000 | 5.1 / 5.1 | 7.0 / 6.5 | 5.4 / 5.5 | 1.3 | 7.1 / 6.4 | 1.6 / 1.3 |
| 500,000 | 7.9 / 7.7 | 27.6 / 27.2 | 8.2 / 8.6 | 2.6 | 12.8 / 13.3 | 3.6 / 2.9 |

## On separate machines

These are virtual machines whose traffic goes through tunnels on their own cores, with a round trip of 2 ms or more. Their speeds differ by up to a factor of two.
Each figure is **one run**, taken before this release's last changes to `md`'s speed, and LAMMPS did not run beside it. A *gap* is the time between two results at the client.

### Faults

Every run gave the results of a run without faults, and the same frames if it had any. A power cut drops the writes that were not synced.

| Run | Machines × cores | Step, s | Fault | Gap, s |
|---|---|---|---|---|
| `md`, EAM, 187,000 atoms | 6 × 3, in three racks | 0.55 | All lose power for 5 s. | 61, and 33 in another run |
| | | | The leader's rack falls silent. | 2.8 |
| A script with PPPM, on 12 ranks | 6 × 3, in three racks | 1.3 | All lose power for 5 s. | 24 |
| | | | A rack falls silent. | 4.9 |
| `md`, SNAP, 19 million atoms | 420 × 1, in seven racks | 8.9 | A rack of 60 is destroyed. | 27 |
| | 360 × 1 | 3.6 | One is destroyed. | 11 |
| `md`, LJ, 190 million atoms | 30 × 7 | 15 | One dies. | 40 |
| Sleeping tasks on 512 nodes | 30 × 8 | 16 | One dies, with its 17 nodes. Later another is destroyed. | 19.3 and 20.0, which **miss** the goal of 19 |

Most of a gap after a power cut went into compiling the kernels that the cut had lost. Those are now synced, which has not been timed.
The run on 420 machines [restarted its ranks far more often](hundreds-of-machines.md) than this release does. The same job takes 1.6 s a step on 30 × 7 cores, so **hundreds of small machines are slower than a few large ones**.

### Ten times the atoms

This is a Lennard-Jones melt with ten timesteps, two saved copies and a 4K frame in each step. About 0.3 of the cores' time is in tasks. The goal for each atom is 1.2 times.

| | 19 million atoms on 3 × 7 cores | 190 million on 30 × 7 | Cost for each atom |
|---|---|---|---|
| A step, as the mean of ten | 13.7 s | 15.1 s | 1.1× |
| A machine's peak memory, as the mean of all | 14.3 GB | 13.9 GB | 1.0× |
| Formatting the export on 8 cores, without a disk | 7 and 10 s for 2.6 GB | 66 s for 27 GB | 0.7× to 0.9× |
| Fetching the last snapshot | 29 s for 2 GB | 474 s for 20 GB, from busy machines | 1.6×, **missed** |

A run of the 190 million without a fault took 13.2 s a step on 28 machines. On 30, the 19 million take 2.1 to 2.4 s a step.

From a data file of 19 million atoms, the first result came after about 120 s on three machines, which **misses** the goal of 15 s. Parsing on 8 cores took 16 s, sending and loading 44 s, and a recovery from a broken link about 30 s.

### 1,000 nodes

The nodes have 32 virtual cores each and sleeping tasks, and share 30 machines of 8 cores, which were three quarters busy with the hot spot. `python -m benchmarks.scale submit` runs [these workloads](../benchmarks/README.md#scale). All three **miss** their goals.

| | Drifting costs | A hot spot | Slow nodes |
|---|---|---|---|
| Efficiency | 0.90 | 0.67 | 0.66 |
| Goal | 0.95 | 0.90 | 0.90 |
