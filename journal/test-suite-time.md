# Where the tests' time goes

**Problem.** CI took 31 to 37 minutes on 32 cores, with 17 workers, and failed three of seven times by chance.

**How it was measured.** A sampler read every process's CPU time from `/proc` twice a second, and gave it to the test of its worker. The machine was shared, so the figures are CPU seconds of crowded cores. The first 3,950 of 6,324 tests took 21,000.

## What was waste

| Cause | Size | Change |
|---|---|---|
| The plain LAMMPS of comparisons set `OMP_NUM_THREADS=1` after OpenMP had loaded. LAMMPS then asks OpenMP, and got 32 threads, which spin at each barrier under a barostat. | Up to 131 s for a test of 2 s, and only in a worker that had loaded LAMMPS before. Forks of the workers took 2,800 s in all. | It unsets the variable, and LAMMPS takes one thread. |
| OpenBLAS starts a spinning thread on each core, once for NumPy and once for SciPy. Nodes already prevent that, and clients and scripts did not. | Their import took 1.5 s, and now 0.45 s. | The tests set `OPENBLAS_THREAD_TIMEOUT`. |
| Workers compiled the same kernels at the same time, while their tests' clocks ran. | Over 100 s until the cache was full. | `make kernels` runs beside mypy: about 150 CPU seconds, once. |
| Under `PYTHONDONTWRITEBYTECODE`, each worker rewrote all tests' assertions. | 22 s for each worker, and now 7 s. | Collection keeps its bytecode. |
| An inline run listed the user's modules with a `Path` for each module. | 13% of the apps' tests that run in one process. | Half of that remains. |
| Installs, lint and the wheel's test ran one after the other. | | They overlap. A fresh clone is ready in 2 minutes on six cores. |

## What is not

- A local cluster starts in 2.0 CPU seconds, nearly all imports in seven processes, of which no module takes over 5 ms. Idle, it uses 0.04 cores. Credentials hardly show.
- The simulation's profile is flat: no function has 3%, and the garbage collector has 4.5%.
- A fault scenario uses 1.6 cores for 20 s, and its timing is not to be changed.

## Scheduling

xdist started the group with the most tests first, and all other tests in their files' order. So the fault scenarios ran all at once. When 25 of them shared some 8 cores, most waited in vain for a step.

- **Chosen:** batches of up to a minute from one file, by recorded times. All folders advance at the same pace, each from its longest batch. It needs no scheduler of its own, since batches are xdist's groups. Groups made by hand are no longer needed.
- **Longest first over all tests** puts tests of one kind side by side again, since they take about as long.
- **CPUs of its own for each cluster test** (not built): a test wants five cores while its processes start and under one after that, so two each would slow it and idle half the machine. Tests that are timed get a higher priority instead, which wastes nothing.

## Files in memory

| Place | Outcome |
|---|---|
| `/dev/shm` | 19 tests failed. They look for ranks and leaks by that path, Slurm's hosts mount over it, and it is open to confined code. |
| ext4 on a loop device in memory | No test could tell, but a write with fsync took 1.9 ms, against 1.7 ms on the disk, and one kernel thread serves all. |
| A tmpfs of its own (**chosen**) | The helper that reads a refusal must pass over the warning that data is only in memory. |

Tests of faults, vaults and ledgers stay on the disk: in memory, a kill would hardly ever meet a write.

## Tried without gain

- Loading cached kernels without Numba's registries saved 0.3 s of a script's 8, and nothing for `md`. A missing symbol would be a crash.
- Debian's optimised Python imports 13% faster than the machine's, but it is 3.11.2, which lacks `tarfile`'s filters.
- An old release's runs on a cluster already share one. Each run that `lockstep run` stopped has its own ledger, so sharing a cluster would test something else.

## A worker on each core lost

With 32 workers the load stood near 90, and a whole run took 30 minutes beside other work. Two simulations of 512 nodes, which need 3 and 5 minutes of a core, met the limit of 10.
A test of the status line, which waits for the crowding to pass, never saw it pass. So there are 17 workers again, with the new order.

## Three workers for four cores

On an otherwise quiet machine, all of `.ci/run` took 18 minutes with 24 workers and about 7,500 tests. An earlier commit with fewer tests took 26 with 17 workers, on another such machine.
What is left is mostly the imports of new processes, and the simulation, with a quarter of the tests' time.
