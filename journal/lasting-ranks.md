# Ranks that follow the grants, and outlast changes

This is a design. Of its five parts, only [lending](lending-cores.md) is built.

## The problem

A gang's ranks, their cores, their partitions and their peers are all fixed at its launch. So any change starts every rank again: 10 s on 420 machines, and 14 s in all for a dead machine in steps of 4 s.
`md` cannot give a core to the analysis or to another run within a step, and on 128 machines it did not take back a spare core in eight steps.

**The rule: a rank belongs to a core of a node, for as long as the run is there.** All else comes with each turn.

## 1. Single cores come and go

An elastic gang gets a rank for each of the node's cores, whatever its share. A rank without a core sleeps in `begin_step`, as those beyond `first_on_cores` do today. That ends `Sizing`, the spare core and relaunches for shares.

| | The agent | The launcher | The rank |
|---|---|---|---|
| Leaving | sends `Recall(core)` | sets the rank's `step.should_leave` | hands its work over, and ends the step without saving |
| | frees the core on `Vacated(core)` | sends that once the rank sleeps | |
| Joining | hosts the core, and sends `Offer(core)` | evicts the guest, and wakes the rank | gets the same step again, with `is_joining`. If the others have finished, it ends it. |

So no call is new, and no fence is needed: other nodes only see a node's speed change. A node's first rank is never recalled. A gang that does not declare that it can follow is never asked.
In the core table, a turn's `rows` and `hosted` then shrink and grow, and `running` gives the status and the timeline their figures. The launcher's `Vacated` also serves any rank that ends its step early.

**How many cores.** The turn keeps `owned + loan` of `priority.arrange`, as a task program's simulation does, and takes every core for which nobody has a ready task. Taking one back is immediate, since its task becomes a guest.
The grants must then count a gang's cost without its waits, and the analysis's without what it got in them. Beside other runs, guests remain the gang's own analysis, since another run's workers are confined apart from its ranks.

*Rejected:* a call in which a rank sleeps in mid-step. It would need a core again only to end the step.

## 2. Partitions move

`md`'s domains do not depend on its partitions, which only say where atoms are saved. So a `Turn` names the owners whenever they have changed, and `partitions_beside` becomes a value of the step. Nothing is restored.
A node without a partition keeps its ranks if the layout names it. `gangs._GAIN_MIN` can then fall to the balancer's 3%.

## 3. Nodes come and go

A *view* is the list of a gang's nodes. A new one does not fork: `steps()` ends, and `main` is called again in the same process, with new `nodes` and `pieces`. Compiled kernels and heaps stay.
`connect` returns the links that it has to the same process, by the node's incarnation and the rank's seat, and dials only new ones. Each link carries a marker for the new view, and a reader drops all that comes before it.
Launchers then belong to the run on a node and not to an attempt. Only new nodes wait for keys, and no rank lists all ranks: a view has one entry for each node.

*Rejected:* to hand atoms from the old view to the new in memory. Reading the pieces is the path that recoveries need anyway, and it is tested by every change.

## 4. A machine dies

On a new generation the agent sets `should_leave` to *void* instead of dismissing the launcher. Every wait looks at it, the ranks return from `main`, and part 3 follows. A rank that has not returned within 1 s is killed, and its node alone launches again.
The budget is 2.5 s to notice, 1 s for the inventories and the commit, and 1.5 s to read the pieces and build lists. A step that failed by itself gets new processes everywhere, since their memory is suspect.
MPI cannot lose a rank, so scripts launch again. Their ranks can be forked during the inventories.

## 5. Task programs

They get the same gates. The host is then the simulation's worker, so a row has two workers. When a simulation task is ready and no row is free, the agent suspends the analysis task that has most left, if that is over 10 ms.
It goes on when its core would otherwise idle. That replaces `LONG_GUEST_S` and the free core that it keeps, and a healed node no longer waits for a long task. It needs no timer.

## Who builds what

| | Cores: parts 1 and 5 | Views: parts 2 to 4 |
|---|---|---|
| `node/core/` | `scheduling/`, `node.py`, `metrics/`, `gang/sharing.py`, `gang/sizing.py` | `gang/gang.py`, `states.py`, `fences.py`, `run.py`, `attempt.py` |
| `worker/` | `gang/launcher.py`, `baton.py`, `preloaded/`, `worker.py`, with `board/` and `node/pool.py` | `gang/rank.py`, `service.py`, `links/`, `mpi/wiring.py` |
| `controller/core/` | `grants.py` | `placement/gangs.py` |
| `tests/simulation/` | `workers.py` | `gangs.py` |

Both need `protocol/work.py` and `model/gang.py`, so their new fields come first, in one commit.
