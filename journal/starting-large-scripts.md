# Starting a large script

## The problem

On 32 machines, a script of 265,000 atoms under SNAP began its first step 88 s after its submission. The rehearsal built the whole system and computed all forces twice, on one core. The client did so, and then every node.
The aim is a start within 10 s of `mpiexec`'s, at any size. So no one process may do work in proportion to all atoms.

The cells are the CPU time of loading the run file once, and the memory of its largest process. Each is one run on a crowded machine. The script fills a box with a lattice, sets velocities, and has one `run`.

| Atoms | 32,000 | 256,000 | 2 million | 20 million | 190 million |
|---|---|---|---|---|---|
| On ranks, EAM, before | 1.1 s, 162 MB | 2.8 s, 378 MB | 17 s, 2.1 GB | | |
| Now | 1.1 s, 165 MB | 0.3 s, 97 MB | 0.3 s, 97 MB | | 0.2 s, 97 MB |
| On ranks, SNAP, before | 10 s, 193 MB | 70 s, 633 MB | 589 s, 4.1 GB | | |
| Now | 0.5 s, 103 MB | 1.0 s, 102 MB | 1.0 s, 102 MB | 0.7 s, 101 MB | 0.8 s, 101 MB |
| EAM from a data file, before | | | 21 s, 1.3 GB | | |
| Now | | | 0.7 s, 94 MB | | |
| Under `md`, EAM, before and now | 3.1 s, 237 MB | 4.2 s, 237 MB | 7 to 10 s, 551 MB | | |
| Under `md`, SNAP | 3.8 s, 215 MB | 5.2 s, 214 MB | | | |

With 2 million atoms under EAM on three local nodes, the first step began about 30 s after the command, and now does after about 7 s. The client's rehearsal gave 9 s of that gain, and those of the nodes 14 s.
Building costs LAMMPS only 0.25 s for a million atoms. The rest was lists, forces, and copies of its memory.

## The options

| Design | For | Against |
|---|---|---|
| Rehearse once, and send the result | It halves the time, and nodes need not open a data file. | The other half stays. |
| Build all, but compute no forces | The counts are exact. | 190 million atoms would take a minute and tens of gigabytes on a login node. Errors of `run` are missed. |
| Stop where the system gets large, and only read the rest | It is the simplest. | No count of steps or atoms, so no choice of ranks. A misspelt line after the first run fails after hours. |
| Rehearse on the ranks | It sees the true atoms. | A program must state its partitions and steps before it has ranks. |
| **A miniature: the true box, with a few thousand atoms** | Every line is executed, at a cost that does not grow. | Counts are rough, and some commands fail for want of atoms. |

The first and the last are built. The others were not tried.

## The miniature

- **No result comes from it.** It gives the number of ranks, the first guess of memory, and refusals. The analysis takes its distances from the ranks, as it already did after a `clear`. They used to gather all atoms on rank 0 for that, and now reduce along a tree.
- From the first atom that is left out, the rehearsal trusts itself as little as after a skipped run. So it needed few new rules.
- `create_atoms` fills 1,024 cells of the lattice, chosen by chance: the process poses as one small rank after another. A coarser lattice was the first idea, but it misses a sheet or counts it many times, and needs a parser of `lattice`.
- `replicate` makes fewer copies, and stretches them over the true box. `read_data` gets every so many lines. Whatever else adds atoms is done, and then thinned at once, before a fix can hold their ids. Bonds are dropped.
- The bins of the lists and of sorting are widened, since their number follows the box.
- If a miniature crashes, never reaches a run, or loses nine tenths of its atoms, the whole system is rehearsed.
- The translator looks for obstacles in a miniature too, so a script that is left to LAMMPS is never built at the client.
- A run keeps the limit in its identity. Otherwise a resume could swap the rehearsal's distances for those of atoms that have since moved.

The scripts of the tests of styles were rehearsed whole, and with a limit of 50 atoms. Of 245 that were thinned, none was refused, and all had the same steps. Eleven got an open length: ten with rigid molecules, which cannot be of one atom, and one with a result in `run ... every`.

## What went wrong

- **A misspelt potential file built all 256 million atoms.** Its error was taken for one that more atoms might avoid. The half-made style then crashed, and the crash asked for the whole system. Now a command that looks at no atom is refused for any error.
- **Giving up a miniature lost the set-up's log under `md`.** Loading an image marks all files as published. It now puts back only the memory.
- `run $(0.5/dt)` got an open length, since the clock is in doubt after a skipped run. Before the first, it is not.
- **That went too far.** `timestep $(10/atoms)`, `fix dt/reset` and a count that the script prints and reads back all gave a miniature's length as the true one. The clock now counts as known only until one of the first two, and files never do.
- **A count that was 7% low planned too few steps for a long minimisation.** A miniature now assumes the fewest iterations that a step can have.
- **A style without energies of single atoms went unnoticed** if the miniature's `run 0` failed first, as for want of a dipole. LAMMPS has that error only for AMOEBA and for dipoles and spins in slabs, so such a script is then rehearsed whole.
- **An error of the set-up that only the true atoms show was published as a failed step 0,** and those lines cannot be edited. Before the first timestep it now fails the run without a step, so the corrected script or data file gets the same folder.
  Letting the identity's entry change was the other way, but it would not have covered a corrected data file.

## What is left

- **`md`'s set-up is still done by one process.** It takes about 1.1 s for a million atoms there, of which a third copies LAMMPS's memory for the trial. Converting takes about as much again, on all cores. So 19 million should take 25 s. A `run 0` in the set-up computes all forces there.
  A plan holds numbers that only the true set-up gives, such as `$(count(mobile))`, so a miniature cannot make it. The set-up would have to be a short gang of its own, with a number of ranks that follows from the size alone, since ids and velocities depend on it.
- **Every node still fetches the whole of a converted data file,** since it lies in the bundle. Its records are sorted by place, and a rank reads only its ranges. So it could be a second object with a checksum for each chunk, on three nodes, from which ranks read. That needs its own repair, deletion and way into confined ranks, and was not begun.
- A restart file is read whole, and a data file is passed over once. `mpiexec` does both on one rank too.
- The memory of a miniature's missing atoms is a constant for each. Under SNAP that is half the truth, until the first snapshot is measured.
- A miniature has no whole molecules, so `fix rigid molecule` leaves the length open.
- It has not been timed on 32 machines against `mpiexec`.

## What the rehearsal builds

Of a system with over 50,000 atoms, or 5,000 under a costly potential, the rehearsal builds only a few thousand, so it takes about a second at any size. A length that follows from the atoms or the box is then left open.
An error that only the true atoms show before the first timestep fails the run without a step, so you can correct it and keep the output folder.
It still reads all atoms of a restart file, a dump, or a data file with sections for fixes or shapes. It builds all of a lattice that fills under a twentieth of the box, or that the script then nearly deletes.
