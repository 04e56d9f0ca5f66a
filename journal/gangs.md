# Gangs: MPI ranks in the runtime

## The problem

Tasks must not block, so an MPI code had to be cut apart, and LAMMPS itself ran on one node. Of 37 public research scripts, 2 ran across nodes. The lab's own codes could not run at all.

## The design

A partition is a long-lived process on the real MPI library. Three choices kept the rest of the system as it was.

**A launcher stands between the agent and the ranks.** It is forked from the run's fork server, forks the node's ranks, and serves PMI-1 or hosts `libpmix`. The agent sees one worker with one wide task for each *turn*.
The first plan had the agent serve PMI. But `libpmix` is a site's code with threads of its own, and the agent runs no such code. The same launcher also serves inline runs.

**Every piece is enough to go on from** ([gang-state.md](gang-state.md)). So a recovery, a move, a resume and a checkpoint are all "launch from pieces", and the ledger, the recovery search and repair know nothing of gangs.
The rank count is an entry of the program's identity, which marks the run as a gang and refuses a resume with another count. No record changed its format.

**The nodes meet in a fence before each turn,** on a tree with 16 children. It carries the largest of each node's timings, and every node derives the same next turn from those. MPI's own fences use the same tree.

`lockstep.h` finds its calls with `dlsym` in a preloaded library, so there is nothing to link, and one binary also runs under `mpiexec`.

## Measured

All on four cores of one machine.

| | |
|---|---|
| 256 ranks on 8 virtual nodes, with one rank killed | The same bytes. A launch took 9 s, with 64 ranks spinning on each core. |
| 160 ranks as 8 hosts over TCP, with a map of hosts beyond PMI's usual 1,024 characters | The same bytes, 8 s in all |
| Memory of a launcher | 11 MB |
| The example in C on MPICH, in C on Open MPI 5, and with mpi4py, also with two ranks a core | The same frames |
| 16 scenarios of faults on real processes, over TCP between network namespaces | All promises held |
| A node frozen with 6.5 s to replay, and woken after 14 s | The same bytes, but no result for 20 s: the replay ran at half speed, and began again when the node returned |

## What went wrong

- **A killed MPICH leaves its shared memory.** Unlinking it after the start leaves a window. So `shm_open` is redirected to the gang's folder, which a shell outside the process group removes when its pipe closes.
- **P4 failed after a machine's death,** and we blamed the baton. It was the launcher, which read `/proc/net/tcp` for 20 ms a second to find cut links. The agent now does that, and only when the kernel's count of timeouts has risen.
  The guess about the baton proved right too, later and under load: in one pass of fifty, the kernel preempted the giver before it slept.
- **A cut between two ranks' nodes may cross no link of ours,** and TCP waits for a quarter of an hour. Hence that probe, which makes the agents try the same path.
- **A rank that fails must not be killed at once.** Its closed links would fail ranks elsewhere, with another message. The launcher stops its ranks, and they die when the leader has heard.
- **A send may return with its bytes still in the library,** and a sleeping rank would never pass them on. We did not see this hang, but two barriers before each sleep rule it out.

## Next steps

- LAMMPS has run on [16 separate machines](gangs-on-machines.md), but nothing on InfiniBand, or with Intel's or Cray's MPI. The cost of flat reductions at thousands of ranks is unknown.
- Open MPI treats each node as a host, so a local run's nodes talk by TCP. Only MPICH's shares memory across them. Open MPI 4 is untried. A PMIx fence among only some ranks would hang.
- The rank count can change only in an [elastic gang](elastic-gangs.md), which LAMMPS is not.
- The status's advice for a slow run does not know that ranks may share cores.
- The agent and the vault take 5 to 8% of four cores during LAMMPS's turns, and all ranks wait for the one that they preempt. Their work could wait for the analysis's turn.
