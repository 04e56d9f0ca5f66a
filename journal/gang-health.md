# Gangs beside sick nodes

## The problem

[Tasks](node-health.md) survived sick nodes, and gangs did not, just as `md` became one. A hung rank stopped its run for good. A node that lost one rank in every step was never set aside. Nothing checked a rank's numbers.
[Reset links](gang-links.md) have their own note.

## Hung ranks

A rank that waits for another calls `sched_yield`, which the preloaded library counts. Each second, a launcher reports the ranks that have not waited, and for how long they have used no core and moved no bytes.
The leader sees all nodes, so it decides (`runs/hung_ranks.py`).

| Option | Verdict |
|---|---|
| A limit on a step's time | It kills a long step. |
| Race a second gang, [as for tasks](hung-tasks.md), while the first is stopped | A gang has no idle core. The race repeats the step so far, which is all that a restart loses, and a real hang then needs the restart too. Not built. |
| **Restart elsewhere, once** | Chosen. If the same rank is as late again, it is left alone, and the limit rises to eight times that wait. |

A rank that computes, reads or writes is never interrupted. The price falls on a program in which one machine's ranks block for over 5 s, or sleep for over 30 s: it pays one recovery.
`md` says that it is `steady`, so there a rank that computes alone counts like one that sleeps.

## Ranks that die

Four kills within a step could fail a run. We took those for kills on one node, but in the simulation and on real processes the gang left such a node after two. It took two on each of two machines, where a task outlives seven.

| Option | Verdict |
|---|---|
| Eight tries after any signal | Built. A program that always crashes then cost more recoveries than the simulation allows a run without faults. |
| Four deaths on each of two machines | Not built. The gang leaves a machine after two, so a large cluster would hardly ever reach that. |
| A kill never counts | Not built. A program that outgrows every node's memory would recover for minutes. |
| **A crash is the program's doing and gets four tries. A kill comes from outside and gets a task's eight.** | Chosen. The leader counts them, so ranks that die together count once. |

## Wrong numbers

| Option | Verdict |
|---|---|
| Compare `md`'s border atoms, which several nodes hold | It costs nothing, and finds no wrong force: both holders add the same two totals. |
| Replay a step with the ranks on other nodes | The error reaches every rank's digest, so finding the node takes a replay for each halving. At 1% of the time, steps of 15 s get one every half hour. Not built. |
| **All ranks compute one probe, and the machines vote** | Chosen. It tries every core, ships nothing, and is given 0.4% of the time. |

A probe misses what it does not call. `md`'s has its potential. LAMMPS has only the general part, and neither sees faulty memory.

## Nodes that return

A return costs a recovery, which now waits for a saved step if P5 leaves time. The record names the nodes that are owed ranks, since a new leader had forgotten them.
P5 also ends a gang's probation after 12 s. So a node that flaps more slowly than that costs `md` a rollback each time, which it did not as tasks.

## Measured

Real processes, four hosts of one core, one run each, with 44 or 60 s of the fault. `md` had 131,000 atoms and steps of about 2 s. LAMMPS had three ranks, and so a spare, and steps of about 3 s.
The speed is a share of the same run's calm speed, from 20 s into the fault. Without one of four nodes, `md` should keep 75%.
The machine was shared, and `md`'s calm step varied from 2.0 to 4.2 s, so its shares above 75% are noise. Rollbacks and gaps say more.

| Fault | `md`: speed | Rollbacks | Longest gap between saved steps | LAMMPS: speed | Rollbacks | Gap |
|---|---|---|---|---|---|---|
| A machine dies in silence | disturbed | 1 | 6.7 s | 109% | 1 | 7.8 s |
| A rank is killed every 0.5 s | 98% | 2 | 4.2 s | 124% | 2 | 4.1 s |
| A rank hangs | 75% | 1 | 9.3 s | 98% | 1 | 10.4 s |
| A disk is 100 times slower | 97% | 1 | 10.3 s | 86% | 1 | 15.5 s |
| Cut off for 4 s in every 14 | 78% | 2 | 5.7 s | 106% | 3 | 8.3 s |
| A reset every 2 s | 95%, and 104% in an earlier run | 0 | 5.8 s | **11%** | 23 | 31.5 s |
| A wrong `cbrt` | 101% | 1 | 6.3 s | disturbed | 1 | 11.5 s |

All runs of a program gave the same results, but for a timing in LAMMPS's first log. LAMMPS on four ranks, with no spare, kept 54 and 56% beside a node that hung or killed ranks.

With a node lost every 30 s, for 15 s, `md` kept 82% in steps of 2.7 s, and 73% in steps of 10 s. The node's absence alone leaves 87.5%. LAMMPS without a spare kept 68% in steps of 5 s, where that leaves 75%.
**So long steps still miss the goal of 85%.**

## What a cheaper restart could gain

A recovery takes 0.1 s, and a launch up to 1.5 s. Ranks that survived would save two launches in 30 s, and a changed division needs most of a launch anyway. The rest is the half step that is lost.
[Local recovery](cheaper-recovery.md#local-recovery-from-logged-halos) saves no time with one domain for each node. Only a state within the step would, kept in a partner's memory.
Shorter steps do the same today, and 512 nodes with a loss every 86 hours would gain 0.003%. None of the three is built.

## Wrong guesses

- **Hung tasks of the analysis were covered.** The gang's turn waited for that task's core while the other nodes spun, so no core was idle for a second run. A turn now does without such a core.
- **A probation's end means that the node is there.** One that flaps had gone again 2 s before, and was not yet evicted. It got ranks, and cost a recovery in every cycle.
- **Keeping ranks from such a node is enough.** Its probation still ended, so the next layout made it a partner, and its eviction cost a recovery. That happened in 6 of 32 stories (16 seeds, fixed and elastic), and in the test's own only once an added fsync had shifted its timing.
  Now the cluster's probation does not end while the node's report is overdue, which covers every role: 0 of 80 stories. Stopping its clock for all overdue time was not built, since late reports would then stretch the 12 s that P5 relies on. A node that goes in the last 0.75 s is still taken for present.
- **A killed rank ends.** One that slept in the kernel kept all of its launcher's cores.
- **Two deaths on each of two machines are four tries.** They are two if the ranks die together.

## Leads

- MPI's resets are the worst row. [The ranks' stream](gang-links.md#what-is-left) could mend it.
- A gang with fewer ranks than nodes cannot give every healed node one: `tests/simulation/test_open_faults.py` has the case. Each further node would cost a recovery, and gain no speed.
- A node that freezes for 1 s in 3 runs up no debt. Its agent could report the gaps between its ticks.
- `--gangs --sick --seeds 313` waits for a destroyed machine after a power cut, as the guarantees say. Both copies of a piece had rotted, and that keeper may hold the result that stands in for it. The simulation's operator now expects this.
- Seed 900335 failed a gang as stalled, 7 s after it began behind a cut link. Its fences were not counted among the messages on their way. They are now.

## The rules in full

Ranks cannot be tried again one by one, so each of these costs a recovery.

| On the node | What happens | First set aside for |
|---|---|---|
| A rank is killed or stopped, or raises an error of the machine | The gang leaves the node the second time. | 2 min |
| MPI's connections break | It leaves the third time. | 2 min |
| A rank hangs | It leaves once others have waited 5 s for a rank that neither computes, reads nor writes, or 30 s for one that sleeps. The limit is at least eight times the longest such wait that has ended. | 2 min |

A rank that waits as long in its second try is left alone, and its first node is taken back. No step is interrupted if ranks on over a third of the machines are late,
or while a late rank computes, unless the gang is [`steady`](../docs/reference/gangs.md#sick-nodes), as `md` is.
