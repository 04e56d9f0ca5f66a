# With a container's 64 MB of /dev/shm, `md` died of a bus error

**Found by** an independent test of what we assume of sites.

**Cause.** Ranks map sparse files there, and a page that the file system cannot give is a SIGBUS. `doctor` tried only anonymous memory.

**Fix.** If /dev/shm has under a quarter of the memory, the ranks' folder lies in the largest of it, /tmp and /var/tmp. That also covers MPI's segments, restart files and a script's files.
The choice goes by size and not by free room, since all nodes of a host must make the same. `doctor` reports it, and a crash with that file system full says so.

**Test.** `test_ranks_share_more_memory_than_a_small_dev_shm_has` in `tests/gang/test_ordinary_sites.py`.

**Cost.** On such hosts the kernel writes the arrays to disk now and then.
