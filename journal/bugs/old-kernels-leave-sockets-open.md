# On most kernels, a confined task could start commands through the account's sockets

- **Found by** a review of the promises.
- **It showed** when Landlock was asked only for an older version's rights: a task connected to a socket outside its folders, signalled other processes, and truncated files.
- **Cause.** Landlock covers sockets from Linux 7.1, signals from 6.12 and truncation from 6.2.
- **Fix.** On older kernels a seccomp filter closes these gaps, with the help of a *broker* process for each run.
  - The filter refuses to make Unix stream sockets. The preloaded library gets each from the broker, already connected or listening, so it cannot be pointed elsewhere. The broker applies Landlock's own rule for paths.
  - The kernel asks the broker about each signal. The run lies in a Landlock domain within the broker's, so its processes are just those that the broker may inspect.
  - `truncate` is refused, and the library opens the file in its place.
- **Not built.** Many sites turn user namespaces off, and a mount namespace leaves abstract sockets open. Having the kernel ask about `connect` would send MPI's TCP calls through the broker too, and needs the right to trace. Refusing all Unix sockets breaks `multiprocessing` and SSSD.
- **Tests.** `tests/cluster/test_gaps_in_confinement.py`. The tests of confined clusters, MPICH and Open MPI were also run with Landlock held to its first version. No older kernel was at hand.
- **Cost.** On those kernels: a small process for each run, a round trip for each signal, no io_uring, no 32-bit programs, and no Unix sockets without the preloaded library.
- **Still open.** Datagram sockets, which UCX needs. Before Linux 5.19 no confined process can move a file into another folder, the broker included. Lockstep's own caches now do without.
