# Programs that start threads while they load

## The problem

Workers fork from a server that has loaded the program. A fork copies only the calling thread, so a pool that JAX or `ThreadPoolExecutor` had started took work and never did it.
Numba's OpenMP layer kills a forked child outright, even with one thread. `md` calls a potential while it loads, to check it, so every learned potential met this.

## Options

| Option | Verdict |
|---|---|
| Refuse such programs | Learned potentials are written that way. |
| Skip the check on nodes, so that threads start only in workers | It mends `md` alone, and not a model that is loaded at import. |
| Always load in each worker | Every program would pay for a load on every core. |
| Look for threads after the load, and only then load in each worker | Chosen. The server executes itself again, so that its process id, socket and core locks stay. |

A worker is pinned before it loads, so the threads inherit its one core. A JAX potential on 2 nodes of 2 cores gave the bytes of `--inline`, in one run.

Counting threads was not enough in either direction. LAMMPS's MPI keeps a thread named `async`, without which pair styles have always run, so that name is ignored.
Numba is asked whether it has chosen a threading layer, since its OpenMP layer needs no thread to object.
