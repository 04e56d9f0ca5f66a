# A finished run of `md` left its arrays in `/dev/shm`

- **Found by** an independent test of the core.
- **It showed** as about 1 kB an atom that stayed in memory after every run, unless the nodes were confined.
- **Cause.** Lasting ranks still have their folder when the run ends. The node then killed all below the fork server, and so also the process that was to remove that folder.
- **Fix.** That process has left the run's family, and the kill spares it.
- **Test.** `tests/gang/test_scratch.py`.
