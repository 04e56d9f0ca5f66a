# Confining tasks

## The problem

All users' tasks run as the account that started the nodes. A task could open the cluster's root key, other users' runs and the account's SSH keys, and could change the installed code.

## Options

| Option | Outcome |
|---|---|
| Hide the state folder with Landlock | Landlock only allows, so every sibling of each folder above must be allowed as it is at that moment. The key was hidden, but no new file could be made in `/tmp`, and the installed code stayed writable. |
| Mount over it in a user namespace | The key was hidden. But workers opened their memory through `/proc/AGENT/fd`, which is rightly denied from there. And a node knows neither the folder's backups nor all else that gives the same power. |
| An account for each user | It needs root. Not built. |
| **Allow a short list with Landlock** | Chosen. It needs no root and no user namespaces, which many sites turn off. |

## What the short list needed

- **Memory as descriptors.** Each worker has a second socket, on which the agent sends a board's two descriptors ahead of the message that names it. Unconfined workers use it too, so there is one path.
- **A process of its own** (`worker/confine.py`), which starts in `/` and then becomes the fork server. The server starts in the user's folder, where an empty entry in `LD_LIBRARY_PATH` would load their code before any line of ours.
- **No `/dev/shm`.** Rights pass down to all below a folder, so whoever may make a segment there may open another gang's. Secret names leak through `/proc/*/cmdline`. But MPICH and `multiprocessing` need segments and semaphores.
  The library that gangs preload already moved `shm_open`. It now moves `sem_open` too, and every confined process loads it.
- **A home for each user, not each run.** Compiled kernels are code, so users cannot share them. A small `md` run took 29 s as a user's first on a cluster, and 4.7 s as the second.
  I had taken that for the price, but Numba merely ignores a cache that it cannot write. A miss now falls back on the installation's kernels, and a like first run took 6.4 s, with nothing compiled. Kernels that it lacks could travel with the run.
- **The first attempt's trick,** for a data folder under `/opt` or a state folder on Python's path. It does no harm there, since those are only read.

My wrong guess was that MPI would fall back by itself between two nodes of one host, which are confined apart. MPICH aborted in `process_vm_readv`, so single-copy transfers are now off in that case. The ranks of one node keep them.

## What is left

Landlock does not cover `chmod` or the network, and older kernels cover less than 7.1 does. `docs/operating/security.md` has the list. Only a kernel with Landlock's version 11 was tried, and no InfiniBand or GPU.
`tests/cluster/test_gaps_in_confinement.py` asks that kernel for only the older versions' rights, and shows their gaps with tests that are expected to fail.
