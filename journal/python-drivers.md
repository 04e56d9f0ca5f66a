# Python drivers of ASE and LAMMPS

**Problem.** In a user's trial, 6 of 22 public projects drove ASE and 3 drove LAMMPS from Python. Neither could run. They should need about five lines, and a kill must change no byte.
A Python stack cannot be saved, and a calculator may hold a process or a socket.

This is the design of 0.10.0. [A driver's state is one graph](a-drivers-state.md) replaces what it says of matching objects, of edits, of calculators and of files.

## How a driver goes on

| Option | Verdict |
|---|---|
| The user saves and restores a dict | A forgotten list or `rng` is a silent wrong answer. |
| Pickle only the dynamics object | It misses observers' closures, globals and the stages of a script. Open logs and most real calculators do not pickle. |
| Run it again with each costly call answered from a log | The log grows for ever, and views of LAMMPS's memory cannot be logged. |
| Any number of loops | The lines between two loops would run again on stale objects, unless each snapshot kept the end of every earlier loop. |
| **One loop. Run the set-up again, then replace its variables** | Chosen. None of the others was built. |

`variables.py` takes the frame's locals and the globals that own code names. It is one pickle, in which an object of the set-up is a key plus its attributes. So it is filled in place, and `with`, weak proxies and calculators still see it.
What cannot be pickled is refused by name. Treating all such objects as "made anew" would have let a plain `lammps()` start from its first timestep in silence.
A slice of `atoms.positions` is pickled as a view, and what `extract_atom` returns as an address, which the memory image keeps valid.

An edited set-up would be overwritten by saved objects without a word. So its names and constants are in the identity. They are read from the bytecode, since a function that came as a pickle has no source.
That missed defaults, methods and other modules. So a profiler also notes which own code the set-up runs, and the rank compares that and the values that it names. It does so only after an edit, since a value such as the time of day must not fail a recovery.
A set's order depends on its past, which no pickle has. So each save lays it out as a restore would. That differs from plain Python, but not after a kill.
Lists, dicts, arrays and generators that an unsaved calculator also holds are filled in place. Doing so for all would cost a call of Python for each object.

## Calculators

EMT's neighbour list decides the order of its sums, so a fresh one changes digits. Resetting it in every step would differ from plain ASE, and cost a further calculation. So a calculator is saved whenever a trial pickle succeeds.
One that fails starts afresh, and the first forces are compared with the saved ones. That catches a lost bias. It cannot make a self-consistent field exact, and `force_change_at_resume` says so.

## Files

`Langevin(trajectory=...)` deletes its file, and `open("w")` empties it. So a later start moves the working folder's files aside, runs the set-up, and puts them back under the open descriptors.
A local run's folder also has what an unsaved step wrote. Carrying the files in the pieces, as on a cluster, would be exact for any library, but would limit a workstation's trajectory to 256 MiB.
Instead each step notes the length and both ends of the files that Python or LAMMPS has opened. The head is for `.traj` and `.dcd`, which count their frames there.
A file that a step replaces or removes is first copied beside the output, for eight steps. Without that, `save(load() + 1)` counted a killed step twice.
Only the node that wrote a file cuts it back, or two nodes would each claim it.

LAMMPS's files lie in the working folder, unlike a script's, because drivers write data files for LAMMPS and read its dumps.
Its commands go through the scripts' interpreter, so the same styles are refused, also within included files, and flips of the box are known.

## Threads

A rank had one core. An elastic gang whose other ranks sleep would have needed no change, but starts again whenever its share changes. `Gang(threads=N)` gives a lone rank the rows instead.

## Speed

`benchmarks.drivers`, over plain Python, on three cores of a busy machine. All end with the same energy.

| Case | Median of 3 | Worst |
|---|---|---|
| EMT, 500 and 32 atoms | 0.91, 0.94 | 0.82, 0.90 |
| LAMMPS, runs of 100 timesteps | 0.97 | 0.96 |
| LAMMPS, runs of one timestep of 1 ms | 0.80 | 0.76 |

Each `run` costs about 0.25 ms in the interpreter. A threaded calculator had 0.60 in one run, since a local run's second node takes one of the cores.
