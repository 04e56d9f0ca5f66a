# How a script's rank gets another rank's file

Each rank writes into a folder of its own, on any machine. Under `mpiexec` they share one, and PLUMED relies on that: all ranks read the hills that the first has written. Up to 0.10.0 a rank was lent the files that a `fix plumed` line named, and the parts of a `%` file. Any other file of another rank opened, but could not be read. That was to be noticed by `ferror`, which PLUMED clears, so [hills were lost in silence](bugs/plumed-lost-hills-on-other-ranks.md).

## Options

None of the first three was built.

| | Against it |
|---|---|
| Search the library's input for names too | It is one more guess, for one library. |
| Copy every file to every rank before each command | A restart file of a gigabyte would go to 512 ranks at the next `fix`. It also misses a file that is written within the command. |
| Stop at a miss, and repeat the step with that file on loan | It needs a copy of LAMMPS's memory for each step, and a way out of a library's barrier. |
| **Ask the rank that has it, when it is opened** | That rank must be listening. |

It is listening already. Every wait in MPI also waits for [the alarm](lammps-as-a-gang.md), so a question goes by the same line, and needs no thread. The holder answers at its next wait, which comes at the latest with the end of the command.

- Ranks tell each other their files' names after each command. The first rank is also asked about an unknown name, since it may have begun that file within the command.
- A rank whose own copy is empty asks too, since some styles open a file on all ranks and write on one.
- A first version asked the first rank about inputs too, in case it had replaced one. DeePMD then hung: that rank was within `MPI_Comm_split_type`, which has no form that returns at once. Ranks now meet at a barrier before such a call.
- LAMMPS has all ranks test whether a data or restart file is readable. That call is answered from the names, so nothing is copied for it.

## What is left

A copy does not grow: a rank that keeps another's file open sees later bytes only from the next step on. A file that a rank other than the first begins, or that replaces an input, is unknown to the others until the command ends.

## Files that a library finds at home

They travel if the rehearsal sees them opened, but Colvars opens other walkers' files only at multiples of a period. A rehearsal at timestep 0 would show them, but a state file sets Colvars's own clock. So the words of each small file that a library has read, and no line names, are tried as names too. That is still a guess, and so the run records which other files lie beside the script. Asking for one of those stops it.
