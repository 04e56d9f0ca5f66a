# Carrying LAMMPS from one step to the next

**Problem.** A task must be able to run again on another node, so each step has to start from saved state. Release 0.2.0 saved a restart file and a
list of the commands that made settings. Of 85 of LAMMPS's examples, 6 then ran to the end with wrong physics, and 9 stopped midway. A tensile test ended at the wrong strain, an
indenter never touched, and the heat in a conductivity measurement was 3.7 times too low. The root cause: a restart file holds what each style's author chose to
write, and a new `run` sets up again. Sums, averages, random streams, `elapsed` and the reference box of `fix deform` are in neither.

## Options

| Option | Exact? | Cost of a step | Cost of a fault or a resume | Verdict |
|---|---|---|---|---|
| Restart files, with a mended list of commands and a strict allow-list | No. Green-Kubo, `ave running` and Langevin's tally have no way in from a script, so each would be written again in Python, or refused. | 5 timesteps of `lj` | One step | Everyday work would be refused. Not built further. |
| Keep the instance alive in a worker, and replay from the start when it is lost | Yes, if every step gets the threads that it had before | None | The whole run so far. A run that is longer than one batch job never ends. | Not built as the main path. It is the fallback for snapshots of 0.2.0. |
| Both: replay since the last point at which a restart is provably exact | Yes | None | Unbounded in just the long runs that matter, since a running average never has such a point | Not built. |
| A checkpoint of the whole process (CRIU, DMTCP) | Yes | A process start | One step | Not tried. Neither comes with pip, CRIU needs privileges, and an image would hold Python, Lockstep and libc, so no upgrade could resume it. |
| **An image of LAMMPS's own heap, at a fixed address** | Yes | 3 timesteps of `lj` | One step | Chosen. Charm++ moves MPI ranks in this way. |

CPU seconds on one core of a busy machine, best of three. A restart is `write_restart`, `clear`, `read_restart`, the settings and `run 0`.

| Benchmark | Atoms | One timestep | Save + load an image | Restart | Image, bytes an atom | Restart file |
|---|---|---|---|---|---|---|
| `lj` | 32,000 | 0.017 | 0.044 | 0.087 | 409 | 88 |
| `eam` | 32,000 | 0.039 | 0.076 | 0.125 | 485 | 88 |
| `rhodo` | 32,000 | 0.31 | 0.61 | 1.04 | 3,643 | 263 |
| `lj` | 864,000 | 0.48 | 1.65 | 2.22 | 333 | 88 |

So the image is faster, and 4 to 14 times as large, mostly because of the neighbour lists. Its other price is that it fits one build of LAMMPS.

## How the image works

- **Fixed addresses.** The heap points into LAMMPS's code. Shifting every word that looks like such a pointer would also shift pairs of atom indices now and then.
  So the library is mapped a second time at a fixed address, and takes its imports from the copy that the system has linked. The same is done for the C++ library, which allocates for LAMMPS.
- **Nothing else is in it.** `malloc` goes to a small allocator whose state is in the heap. A `FILE` lies at a fixed address and is opened again. With one rank, a new MPI communicator is the old one. Open MPI's handles are addresses in its library, so LAMMPS gets fixed stand-ins for them.
- **No stack is in it.** We first meant to pause LAMMPS as a coroutine, but a stack holds return addresses into Lockstep and a random canary. Instead each step issues the same `run` command from the
  run's first timestep, with the set-up and the clean-up switched off, and the integrator's loop told which timesteps to do. `run ... pre no` is no substitute: it resets `elapsed`, writes output again, calls every fix's clean-up, and refuses rRESPA.

The script is still fed to LAMMPS one command at a time. That gives each error its line, and lets the allow-list see each command with its variables substituted.

## Threads

LAMMPS fixes its thread count before the box exists, and an image keeps that count.

1. *Fixed threads that take turns on fewer cores* was built first. Four threads on three cores then take two rounds, as on two cores, so a core that the analysis needs would cost half the speed.
   We also hoped for equal digits on any cores, but the `omp` styles add their virials in the order in which threads arrive.
2. *Lowering LAMMPS's count, with allocations padded for the most threads* crashed: a two-dimensional array has row pointers only for the size that was asked for.
3. *Setting up with the most threads, and lowering the count only within the timestep loop* works. When the atom arrays grow, the rest of that step has all threads again, so that every style grows its own arrays in full.

`hbond/dreiding/lj/omp` doubles its energy, so `omp` is used only if every command and style of a script has been compared on a changing number of threads.

## What lies outside the image

Seven ordinary scripts gave other results than LAMMPS, with no error. Each had met something that the image does not hold.

**Files.** Only the files that the rehearsal opened used to travel, or to stay in a snapshot. The rehearsal has no true results, so it takes other branches than the run.

| Option | Verdict |
|---|---|
| Send the script's whole folder, and keep every written file | Not built. Such folders hold old trajectories, and a snapshot would grow with every dump. |
| Send a list of the folder's names, and stop when the run opens a file that stayed at home | Not built. It is never wrong, but it stops a correct script midway. |
| **Derive patterns from the script's text** | Chosen. Every name comes from the text and from variables, whose possible values the text also gives: a list, a number, or the lines of a file. |

A snapshot keeps the written files that the lines still ahead can name. Without that limit, the usual continuation script (`read_restart state.*`, then `restart`) would keep every restart file.
We first took any printed text for a possible command. A script that printed a variable which it had read from a file then matched every name in its folder. Printed text now counts only if its file may be included or read as a list.

**`run ... every`** was rewritten as a series of plain runs. LAMMPS's own loop also sets up its first run under `pre no`, ends after a `fix halt`, clears cached computes, and counts as running while the commands execute, so that `elapsed` and `ramp()` work in them.
That loop cannot be paused, because its place is on the stack. So its state is in the cursor, and the fields that say "running" are set around each command.

**Threads.** The list of styles that had been compared on threads said nothing of their keywords. We compared eight suspicious settings under `-sf omp` in plain LAMMPS, and three gave other physics:
`pair_modify compute no`, the same for one part of a hybrid, and `fix gravity ... disable`. Of 57 further combinations of listed styles, one was wrong: bonds without any pair style.
Keywords now have a list of their own, and one that is not on it means one thread. Comparing forces with and without threads in the rehearsal was not built: it misses integrators, and the branches that the rehearsal does not take.

**Calls.** We went through the library's imports and their callers. zlib, the listing of folders, `remove` (which deleted the user's own files under an absolute name), `std::random_device`, and MPI's operations and types are now carried.
The last of these aborted `fix balance ... rcb` in the next process. Sockets, other programs, and libraries with state of their own are refused when LAMMPS calls them.

## What we got wrong

- The thermo line that Lockstep asks for in the middle of a run had the temperature of the last printed line, because LAMMPS caches computes until they are cleared. All differential tests passed,
  since they compared the log and the final line. A test now compares every step's line.
- The run-time check first compared the forces to a relative tolerance. In a crystal at rest they are nothing but rounding, and another thread count stopped a correct run.
- Three examples differed from plain LAMMPS, and we suspected the image. They read memory that they never set: plain LAMMPS gives our result when `malloc` returns zeros, and another for other fillings.
- Plain LAMMPS drops the last buffer of a `dump xtc` file. Lockstep's file is the longer one.
- The rehearsal has no true results, so it refused a script that resizes its box to a measured mean. It now follows which variables depend on results, and undoes such a line if it fails, by loading an image.
- We thought that only the communicator among Open MPI's handles is ever stored. `compute reduce` stores its operation, and crashed in the next process. FFTW nests parallel regions, and hung waiting for a second turn.
  Both showed only with conda-forge's build, so a change to the image should be tried there too.

## Cores for a wide task

A wide task and the analysis of the step before become ready together, so the task started without the analysis's core, however short that analysis was. On two nodes of two cores, the `eam` benchmark ran 11 of 12 steps on one thread.
Now the task waits if the analysis, taken as serial, is shorter than the time that its cores would save. All 12 steps then had two threads, and the run took 38 s instead of 55 s on a busy machine.
Always waiting would idle 31 cores behind a long serial analysis, and never waiting costs half of a two-core node.

A local run used to split the machine into equal nodes, of which one replica could reach one. A node without cores would be the simplest second machine, but a run's nodes must have cores, so the second node keeps one.

## Left as it is

A program's number of steps is fixed when it starts, so a script that ends early is padded with empty steps, and one that runs longer has a long last step.

The rehearsal runs in a forked child, because workers later fork from the loading process and must not inherit a started MPI.
