# Ranks that outlast moves and faults

## The problem

A gang's ranks, their partitions and their peers were all fixed at its launch. So any change started every rank again: 10 s on 420 machines, and 14 s in all for a dead machine in steps of 4 s.
Changes of cores are another matter: see [lending](lending-cores.md), [following the grants](following-the-grants.md) and [suspending tasks](suspending-tasks.md).

## The design

**Every change is still a launch, which reads the pieces. Only the processes and their connections stay.** So a move, a new node and a recovery take one path, and the leader knows nothing of it.

| | What happens |
|---|---|
| The agent | It sends `Abandon` in place of `Dismiss`, and its next launch names that launcher as the one to inherit. After a move it first waits for the fence that ends the old launch, since a leaving node may still need its bytes. |
| Getting out of `main` | `begin_step` raises, and `sched_yield` fails. Every wait calls that already, Python raises on its failure, and so does the kernels' `give_way`. No loop of `md` had to change. |
| The launcher | It truncates the ranks' scratch files, hands over the new board, and wakes them. They call `main` again. |
| A connection | It stays if it was in use and whole at both ends. Each node publishes by how much its numbers have shifted, and a rank lists the peers whose lines are unfit. Both ends drop all bytes up to a marker, and begin a new TLS session under the new key. |

Whatever is unusual gets new processes, on that node alone: a rank that is not out within 1 s of its own time, a fault during a launch, a failed step, memory in doubt, another number of ranks, a file in the working folder, or `ulimit -v`.
An error in inherited processes gets a second try in new ones. MPI cannot lose a rank, so scripts launch again. So do translated scripts, whose observer keeps state of its own.

## Not built

- **Moving partitions without leaving `main`,** since `md`'s domains do not depend on them. It would keep the lists and the tuned skin, but is a second path that only moves would test. So a move still has to gain 20%.
- **Handing atoms over in memory.** Recoveries need the pieces anyway.
- **Keeping the TLS session.** A record may be half written when a step is abandoned. A new session needs no framing, only the marker.
- **A process that keeps the connections, and forks a rank for each launch.** It needs no help from the program, but keeps no rank.
- **A flag that each wait looks at.** A new wait that forgot it would cost 1 s and its processes, unnoticed.

## Measured

On 8 × 4 quiet cores, in turn with a commit that lacks it (`python -m benchmarks.gang.death --shape 8 4 --timesteps 3000`). The lost step, of about 2.2 s, comes on top.

| Seconds | New processes | Lasting ranks |
|---|---|---|
| A silent death in all, of which 2.3 go to noticing it | 3.00, 2.77, 2.89 | 2.56, 2.68, 2.60 |
| The first step, beyond a usual one | 0.55, 0.48, 0.43 | 0.26, 0.34, 0.36 |

**So it gains 0.15 s here.** It was built for hundreds of machines, where it has not been timed.
With a fault every 12 s on 12 × 2 cores, `md` kept 0.70 of its speed in steps of 4.9 s, in one run of four faults (`benchmarks.gang.faults`). **That misses the goal of 0.8,** and we have not found out why the simulation keeps more.

**On four nodes of one core it gains nothing that shows.** A death cost 4.3, 4.8 and 4.3 s with it, and 4.1, 4.9 and 2.5 s without, in turn on a busy machine. Of that, 2.3 s went to noticing it.
Most runs also waited 1.6 s for a spare node to load `md`, and the one of 2.5 s did not. The first step took 0.2 to 1.1 s longer than the next either way, since so few ranks start in 0.1 s.

In the simulation, 12 nodes with steps of 4.9 s had a fault every 12 s. These are shares of the calm speed, for two seeds.

| A node is killed | One falls silent for 5 s | The leader is killed | Those and a killed worker, in turn |
|---|---|---|---|
| 0.94, 0.93 | 0.75, 0.66 | 1.0, 1.0 | 0.88, 0.94 |

A silent node costs 2.5 s to notice and half a step, which is 5 s of every 12 whatever the ranks do.
