# Scripts that call a library

## The problem

Twelve of 22 public projects used something that Lockstep refused: DeePMD in five, and PLUMED and KIM in one each. A snapshot is LAMMPS's memory, and these libraries keep state outside it.
It must still hold that a stop or a kill changes no byte.

## The design

There is no new way to save. Each library gets one of the two treatments that LAMMPS's own dependencies already had.

| Treatment | As for | Libraries | Why |
|---|---|---|---|
| Relocate it, so that the image holds its heap and variables | FFTW, plugins | PLUMED, KIM with its drivers and models, DeePMD's plugin | They are plain C++ or Fortran without threads. |
| Leave it outside, and give LAMMPS a stand-in from which any process makes the object again | MKL's plans, MPI's handles | DeePMD's C library, Python models, NetCDF, HDF5 | They have threads, an interpreter, or bare descriptors. |

Colvars is part of LAMMPS. It only needed `access` and `rename` to see the run's files.

- A library is relocated on its first use, so other scripts' images and starts are as before. An image names each one's build. After an upgrade of one, the run replays, as after one of LAMMPS.
- An installed library is refused only for a function that it does call. PLUMED imports `fork` and GSL, and hardly ever uses them.
- DeePMD is told on every timestep that the neighbours are new. So it keeps nothing, and a TensorFlow model need not be loaded again in each step, which takes seconds.
- Python and PyTorch models are loaded afresh in every step. The two further timesteps that check a snapshot are computed by the old object, and again by the new one, so a model with a memory stops the run.
- PLUMED and Colvars move old files aside under names of their own. A snapshot therefore keeps their files whole, but for long ones that only grow, such as the hills. Dropping all open files failed for PLUMED's grid, which it moves aside while it is open.
- HDF5 changes its index anywhere in the file. So a step's part may have patches, and a snapshot keeps all of such a file but its frames. To find those cheaply, each is one chunk.

## The options

| Design | Why not |
|---|---|
| PLUMED's and Colvars's own restart files | They round their numbers, and omit neighbour lists, running averages and some random streams. A resume would change digits, unless every step restarted them. Then no run would equal plain LAMMPS. |
| A proxy pair style, with the true one in a second LAMMPS outside the image | It would take any force library without a list of functions. But it needs a compiler and headers, which conda-forge's LAMMPS lacks, and loses what the style itself keeps, such as DeePMD's file of model deviations. |
| Relocating TensorFlow or HDF5 | They have threads, or keys of thread-local storage, which belong to a process. |

None of these was built.

## What went wrong

- Ranks that are forked from one process get the same addresses, so killing them finds no stale pointer. The tests resume in new processes. A scan of the image for addresses of other mappings found none for KIM, Colvars, NetCDF or DeePMD.
- PLUMED leaves messages unfinished from one timestep to the next, and crashed after a resume on two ranks. `PLUMED_ASYNC_SHARE=no` ends that.
- LAMMPS lets PLUMED's exceptions end the process, so a misspelt keyword was only "LAMMPS crashed". The C++ library's last words are now the error.
- LAMMPS closes a NetCDF file after each frame, so keeping the start of open files was not enough.
- With DeePMD installed, `import lammps` runs an entry point that imports TensorFlow: 5 s in every process of a cluster. The plugin's folder is now read from the package's list of files.
- PLUMED opens some files on every rank, so earlier hills came out once for each. Only the first rank now writes, and lends the others what the script has written for PLUMED.
- On several threads DeePMD adds up its virial in any order, which a test took for a difference from plain LAMMPS.
- DeePMD's plugin fits one patch of LAMMPS. With the next, plain LAMMPS says "All pair coeffs are not set".

## What is left

- DeePMD's PyTorch backend and `.pt` models of `mliap unified` have not been tried.
- Other force libraries, such as metatomic's or NequIP's own pair styles, are still refused by the name of their first call.
