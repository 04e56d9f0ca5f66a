# LAMMPS as a gang

A script that `md` could not run stayed on one node, at 0.05 to 0.34 of the speed of `mpiexec -n 32`. Of 37 public research scripts, two ran across nodes.
Such a script now runs on LAMMPS's own MPI ranks, as a gang. Every rank runs the same interpreter and the same `Stepper` as a single process does, and keeps its LAMMPS between steps.

## Handles

An image must hold no real MPI handle, and `pppm` alone keeps seven communicators. So LAMMPS gets stand-ins, and the image gets a recipe for each.

| Option | Outcome |
|---|---|
| A preloaded PMPI library | It worked in an experiment, but must be compiled against the site's `mpi.h` on every machine. |
| Redirect the relocated LAMMPS's imports | Chosen. All of MPI's arguments are integers or pointers, so `image/mpi.c` needs no header. The same binary ran the wheel's MPICH and conda-forge's Open MPI. |

Only the translation of handles and the waiting are C. Making and remaking handles is rare, and is Python. Members are stored as compressed differences, so there is no limit on ranks.

## An error of one rank

`Bond atoms missing` and `Out of range atoms` are raised on one rank. The others wait in MPI, and rank 0 has the log and the dumps that explain the error.

| Option | Outcome |
|---|---|
| Fail the run with that rank's message | Built first. It lost the step's files, and ended every replica. |
| Jump out of MPI from its idle hook or a signal | Not built: pending requests would later write into a stack that has been reused. |
| A thread that listens for the error | Not built: `MPI_THREAD_MULTIPLE` slows every call. |
| Begin each blocking call as its non-blocking twin, and wait for it or an alarm | Chosen. Its sums have the same bits as MPICH's flat blocking ones. |

A rank that hears the alarm goes on until it has been stuck for 2 s, so that rank 0 finishes the frame that it is writing. It then never returns into LAMMPS: the rest of its life, with the failed step, runs within that call, through `Rank.finish`.

One guess was wrong: that errors "of one rank" are rare in sound scripts. LAMMPS raises `Divide by 0` in an equal-style variable that way on all ranks, and Lockstep evaluates thermo columns at timesteps at which the script does not.
So the ranks compare their messages, and an error that all have met is an ordinary one.

## Files

Each rank has its own folder. LAMMPS has every rank test that a file exists before rank 0 reads it, so `write_data` followed by `read_data` needs a common list of names.
The ranks agree on one after each command, with one reduction if nothing has changed. Another rank's file opens but cannot be read, and a try stops the script and says so.

Logs hold timings, so a replay writes a few bytes more or less. If the ranks kept the backlog of a large file, a replay would cut it at another place. The analysis carries it, and the ranks only count it, with a margin.

## A gang of one

At first a sweep, a small system, an inline run and a run of an earlier release stayed one task for each step, on `omp` threads (last in 19b8b9c8). That needed a list of the styles and keywords that threads get right, and its own ending, backlog and upgrade.
All are gangs now. A replica of one rank joins no other, and keeps the hooks of a lone process. So an image of 0.7.0, which holds real handles, loads unchanged, and a serial build works. Such ranks end together through `rank.is_idle`.

| Ten copper replicas of unequal sizes and lengths, on 2 × 2 cores | Three runs |
|---|---|
| Tasks, by default | 6.9, 6.9, 7.8 s |
| Tasks, with `threads = 1` | 3.6, 3.8, 4.1 s |
| A gang whose ranks share cores in fixed rings | 6.0 s (one run) |
| A gang with `independent=True`, which we chose | 4.0, 4.1, 4.1 s |

There are two costs. A replica is a process, of 15 MB and 0.06 s to start, so 200 replicas of only 0.1 s each took 42 s in place of 34 s on crowded cores. And an old run that had many threads goes on with one.

## ReaxFF's states

A rank of 1,566 atoms had an image of 137 MB, and on 32 cores ReaxFF had 0.25 of the ideal peer. Six arrays that each timestep fills anew were 117 MB of it.
LAMMPS names its arrays when it allocates them, so the heap notes those six, and an image leaves their pages out. `compute reaxff/atom` reads the bonds between timesteps, and `reaxff/omp` keeps pointers among them, so such scripts save all.
Putting an image back also reuses the heap's pages now. Together, a state's restart file costs 0.05 s in place of 0.39 s.

## Other builds

| Build | What it showed |
|---|---|
| 4 Feb 2025 with INTEL, Intel's compiler, TBB and MKL | Its arrays come from TBB's allocator, and its Fourier plans from MKL, both outside the image. TBB's calls now go to our heap, and a plan is a recipe there. Four scripts on three killed ranks replay exactly. They equal `mpiexec` to rounding with `suffix intel`, in double and in mixed precision. That release's `clearstep_compute` needed a correction in Python. |
| The wheel with `suffix opt` | The same four have the bytes of `mpiexec`. |
| conda-forge's, with Open MPI | It did not start on a single node, where PMIx passes no fence to its host. A run of the wheel on two ranks went on with it, by a replay. None of 144 starts hung on crowded cores. |

## Public scripts

We read every third of the 103 public repositories with a top-level `in.lammps`, `lammps.in`, `input.lammps` or `in.lmp`, and a model sorted the 35 scripts by their commands. None was run.

| Scripts | What they need |
|---|---|
| 24 | Nothing that is refused. About six are so small that they get one rank. |
| 2 | `cpuremain` in a variable that is only printed. That was refused, and now runs. |
| 1 | A pair style of its authors, which their own build would have |
| 4 | DeePMD |
| 4 | GRACE, Allegro, KOKKOS, and KIM with `python` |

That is 77%, against a goal of 85%, and DeePMD would make it 89%.

## Measured

All against plain `mpiexec` with flat sums, with the ranks killed between steps, and every thermo line and file compared to the last digit.

| Scripts | Outcome |
|---|---|
| Debian's examples on two ranks, with runs of 30 timesteps | 275 of the 277 that were compared are equal, and two are refused. Another 304 fail in plain LAMMPS, take it over 3 s, or may open a shell. |
| Random ones with charges, bonds and tilt, on two to four ranks | 512 of 512 equal |
| With huge pages, new random ones from seed 400,000 | 1040 of 1040 equal |
| With huge pages, Debian's 666 examples again | 272 of 280 equal. Three are refused for `fix external`, three for `hyper` or `prd`, and two compute nothing. Another 311 fail in plain LAMMPS, 8 are too slow, and 67 may open a shell or a socket. |
| Debian's examples of ReaxFF and `qeq`, from states without their lists | 16 of 16 equal |

Five of those examples failed at first. We had refused `MPI_Type_create_subarray`, taking its handles for lasting ones, and `fix bond/react` makes them for one call.
On local clusters, a rank and a node were killed within steps, and the results and frames kept their bytes.

The speed **misses** 0.95 of the ideal peer. This is `benchmarks.lammps.ideal_peer --shape 2 2 --steps 14` on a busy virtual machine: medians of three pairs, with the worst in brackets. The noise is large, as the 1.20 shows.

| | Charges | Shear | Indenter | ReaxFF |
|---|---|---|---|---|
| From the fifth step on | 0.86 (0.80) | 1.20 (1.04) | 0.88 (0.79) | 0.75 (0.65) |
| With the start | 0.77 (0.77) | 0.89 (0.86) | 0.92 (0.76) | 0.66 (0.60) |

One profile of each of three jobs gives these leads:

- Processes other than the ranks take 5 to 8% of the cores. A rank that is interrupted holds up all, and with `pppm` the time in MPI's library is 12%, against 4% under `mpiexec`. The non-blocking calls may have a part in that.

On 4 × 8 cores the four jobs had 0.76 to 0.89, and most of the loss was within the timesteps. We then changed one thing at a time. These are seconds for a step, as medians of four steps in one run each.

| | Indenter | Charges |
|---|---|---|
| `mpiexec`, first and last of the series | 1.90, 0.99 | 1.81 |
| The gang | 1.50 | 3.6 |
| Every `sched_yield` goes to the kernel | 1.36 | 3.0 |
| 16 `pause` instructions in each `sched_yield` | 1.30 | 1.9 |
| MPI's blocking calls, without the alarm | 1.21 | 1.9 |
| `mpiexec` with the gang's variables | 1.09 | 1.76 |

The host was crowded and grew quieter during each series, as the first row shows, so none of this is proof, and we changed nothing. On four cores no variant stood out from the noise.
The two leads are the `pause`, which would spare a hidden second thread of the core, and the non-blocking collectives. [Neither held](gang-noise.md).

## Next steps

- Time it on quiet cores, and on [separate machines](gangs-on-machines.md) with a fast network: `python -m benchmarks.lammps.ideal_peer`. The non-blocking collectives have not been timed against blocking ones on a real network, and the most ranks so far were 72 on four cores.
- A step whose last timestep has no thermo line copies LAMMPS's memory and puts it back, to compute the columns. That costs one or two timesteps. So does a per-atom compute that the analysis names.
- `msd` gathers all atoms on rank 0 around `delete_atoms`, `change_box` and the like, and in each step of a fix that adds atoms.
- 300 replicas of 256 atoms on two cores took 70 s and 6.6 GB, against 26 s and 0.9 GB as tasks. Where replicas far outnumber the cores, an elastic gang could have each rank load one replica after the other.
- A gang cannot go on with another number of ranks. The block `whole state` has the restart file for an inexact way, but the script's fixes would have to be made again, which [had many faults](lammps-restarts.md).
- A replay after an upgrade keeps its progress in the user's cache. To save it with the run, a turn must be able to replace a step's state without making a step.
- DeePMD's plugin calls only its C interface, so its models could be recipes, as MKL's plans are. It also needs its libraries' paths, `MPI_Comm_split_type`, an `ofstream`, and `plugin load` of a name on the loader's path.
- With conda-forge's build, about one start in 80 has been seen to hang before the first step. In 288 starts here none did, nor in 131 later ones on two ranks, inline and on two nodes, four at a time on four crowded cores. So its cause is unknown. Three hangs in `MPI_Init` have been mended since it was seen: [a stale segment](bugs/stale-mpi-segment-hangs-a-start.md), [an inherited PMIx server](bugs/script-hangs-after-an-inline-gang.md) and [an inherited lock](bugs/rehearsal-hung-beside-a-thread.md).

## Comparisons with plain LAMMPS, by release

`python -m benchmarks.lammps.examples FOLDER OUT.jsonl --ranks 2` compares `mpiexec` with a gang that is killed twice. With 0.8.0, of the 280 scripts of Debian's `lammps-examples` that [could be tried](../../journal/lammps-as-a-gang.md#measured), 272 were equal to the last digit, 6 were refused and 2 compute nothing.
`python -m tests.apps.lammps.random_molecules 930000 930499` does so for random scripts with charges, bonds and tilt. With 0.9.1, all 500 were equal.

## Which outputs and restart files travel

For `read_restart state.*`, the newest file travels, or all if `shell` may remove one. Earlier outputs that the script only overwrites stay at home. One that it appends to travels, so the file in `whole/` begins with it. Of a series with `*`, those files travel whose timesteps may yet come.

## Fine points of steps and columns

- A step ends once its minimisations have done `timesteps_per_step` iterations, and 2 million atoms times iterations. Styles that cannot be cut pause only between two commands. After the last run, such a `minimize` is a step of its own if it may be long.
- If a result can make a script longer, or it has over 100,000 runs, progress is counted against the most steps that its minimisations can take, or else against 1,000,000.
- The check of the snapshot is made in the first step of each `run`, and then about every 100 timesteps.
- A column keeps LAMMPS's own name if `colname` gives it that of another value.
- `msd` does not jump where `change_box`, `read_data` or `set image` changes image flags or the box without moving atoms. An added atom counts as new even if it takes the id of one that has gone.
- A file's part that is not `continued` starts it afresh, as when `write_restart` uses a name again. An empty file is published too. A snapshot keeps the outputs that the rest of the script can name.
- A replay compares the thermo columns where a snapshot has no atoms. It cannot arrive at the saved state if the last saved step has none.
