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
An error in inherited processes gets a second try in new ones. MPI cannot lose a rank, so scripts launch again. Translated scripts last, since their observer keeps nothing in a rank, unless an earlier release's plan has their ranks run LAMMPS.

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
With a fault every 12 s on 12 × 2 cores, `md` kept 0.70 of its speed in steps of 4.9 s, in one run of four faults (`benchmarks.gang.faults`). **That misses the goal of 0.8:** see [below](#where-the-time-goes-under-faults).

**On four nodes of one core it gains nothing that shows.** A death cost 4.3, 4.8 and 4.3 s with it, and 4.1, 4.9 and 2.5 s without, in turn on a busy machine. Of that, 2.3 s went to noticing it.
Most runs also waited 1.6 s for a spare node to load `md`, and the one of 2.5 s did not. The first step took 0.2 to 1.1 s longer than the next either way, since so few ranks start in 0.1 s.

## Where the time goes under faults

`benchmarks.gang.faults` now accounts for it. These are shares of the time, for its `sleepers` on 12 × 2 virtual cores, with eight faults. The machine was crowded, so launches took about 0.8 s.

| Steps of 4.9 s | Before | With leeway for a first step |
|---|---|---|
| Work that a fault has undone | 0.14, 0.08, 0.12 | 0.10, 0.14, 0.19 |
| Noticing the fault | 0.07, 0.07, 0.07 | 0.12, 0.07, 0.08 |
| Work that a node's return has undone | 0.06, 0.05, 0.18 | 0.00, 0.00, 0.04 |
| Recoveries | 0.01, 0.01, 0.01 | 0.02, 0.01, 0.01 |
| Slower steps on fewer nodes | 0.05, 0.05, 0.02 | 0.04, 0.06, 0.06 |
| The rest of each attempt's first step | 0.07, 0.08, 0.04 | 0.06, 0.07, 0.05 |
| The rest of other steps | -0.03, -0.03, -0.02 | -0.03, -0.03, -0.02 |
| **The speed that is kept** | 0.64, 0.69, 0.59 | 0.70, 0.68, 0.59 |

**The largest part is the unsaved step, and 0.70 is about all that steps of 4.9 s allow.** Three of four faults undo a step, so a round of 48 s has stretches of 12, 9.6 and 24 s, once the silence is noticed.
Those hold 2, 1 and 4 whole steps, which is 0.71 even if recoveries were free. Steps of 3 s allow 13 in a round, or 0.81. They kept 0.75 and 0.66 here, and 0.65 before.
More would take a state within the step, which [is not built](gang-health.md#what-a-cheaper-restart-could-gain).

**Mended: a return undid a step that was nearly done.** Once an attempt's first step outlasted the last such, the leader took it for a long replay, and recovered at once for the node's sake. But a first step has a launch and mostly fewer nodes.
It now gets half as long again, within the time that P5 leaves. The time that this frees mostly went into the next fault's unsaved step, so the total gained nothing that three runs can show.

**A wrong lead.** The simulation seemed to keep 0.88 and 0.94, which is more than whole steps allow. When we repeated that, its calm steps took 7.3 s in place of 4.9, since [a core idled](following-the-grants.md#a-guest-on-the-first-core).
