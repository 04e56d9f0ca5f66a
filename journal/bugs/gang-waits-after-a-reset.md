# A gang waited for ever, or failed, after a reset of MPI's connections

- **It showed** when all connections between hosts were reset again and again: after one recovery, no step came for over 45 s.
- **Two causes.** Each was reproduced, and either fits that run.
  - libfabric reports a broken connection only to a send that is under way. Otherwise it drops the connection with the bytes that the kernel still held, and the receiver spins for ever. From outside, that is a long step.
  - When MPICH did notice, it aborted, and a second abort of one node in one step failed the run as the program's fault. The test's loop did not look for a failed run.
- **Fix.** The preloaded library notes when the kernel tells the MPI library that a TCP connection has broken. The launcher then ends the turn within a second, for a recovery. No clock judges a step, and a program's own sockets do not count.
  A failure after such a break costs the program no try. The leader's limit remains: five recoveries for one cause, and two minutes without a step.
- **A wrong guess.** Watching sends and receives left a hang within eight recoveries. On an idle connection libfabric makes neither, and asks for `SO_ERROR`. With that watched too, 45 s of resets gave 68 recoveries, no hang and the right bytes.
- **A reset that reached only the sender,** after its last MPI call of a turn, was seen by nobody. MPI's sockets now send a keepalive probe after 5 idle seconds, which the other kernel answers with a reset. Setting that in `socket` was not enough, because libfabric turns it off once it has connected.
- **Not built.** Polling the ranks' sockets would miss a connection that lives for less than a poll. A limit on the time in MPI would kill a step in which one rank works long.
- **Tests.** `tests/faults/test_reset_connections.py`, and `tests/gang/test_gangs.py` for a long step.

## Open

- Each reset costs a recovery, since MPI cannot resume a connection. At ten resets a second, a step seldom ends.
- The rest is from reading, and untried. Open MPI's and UCX's calls are watched too. Nothing watches InfiniBand, or a connection that has carried only its greetings.
- Links of `rank.connect` have since come to [outlast resets](../gang-links.md), and the leader's limit for MPI's is now that of any outside cause.
