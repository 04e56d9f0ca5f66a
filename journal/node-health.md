# One measure of a node's health

## The problem

With one of eight nodes off, a run keeps 88% of its speed. In 0.7.0 a sick node cost far more: 21% with one slow disk, 58% with a flapping node, and the whole run with a hung task or dying workers.

## The choice

A node's debt is the time that it has cost. It pays back its share of the cluster's time, and is set aside once the debt reaches the price of a recovery. That is the ski-rental rule, so a harmless fault never costs a node.

A node on probation stays `up`. To treat it as dead would have needed a pardon wherever a run waits for a copy. It also stays in its crews, without partitions or copies. That keeps P5 for every heal and not just the first,
since shipped tasks reach it at once, and it lets even a first cut earn a probation. Without that, a flapping node costs two rollbacks, which we put at 79%. No rank can be shipped, so a gang waits 12 s at most.

Real processes, 8 nodes of 2 cores with sleeping tasks, one run each, as a share of the same run's calm speed:

| Fault | 0.7.0 | Now | Rollbacks |
|---|---|---|---|
| A worker killed every 0.5 s | failed | 87% | 0 |
| One task hangs | 0% | 93% | 0 |
| One disk 100 times slower, from 15 s on | 21% | 93% | 1 |
| Cut off for 4 s in every 14 | 58% | 85% | 1 |
| Six `host stop` in a row, on 6 nodes | 59% | 89% | 0 |

`md` on 4 nodes gave the calm run's bytes with one node hanging, flapping, killing its workers, on a slow disk or wrong from the start, after one rollback each. Its speed was not measured.

## What failed

- **Only counting a task's four deaths.** It needs no constant, and we expected it to scale by itself. It gave 71%: 8 s at half speed, and then a rollback. The second try on a peer, with a debt for each death, gave 87%. The two were not measured apart.
- **A first term of 12 s for hangs.** The node came back knowing no task's usual time, and hung for a minute: 3 steps where a dead node allows 16.
- **A term of 2 min for a slow disk.** Each new try costs 15 s.
- **A disk's throughput** was not tried as the sign. A program of tiny steps would have had sound disks set aside. Partners write the same copies, so their busy times compare.

## Leads

- Two slow disks that are partners accuse nobody.
- A slow disk is noticed only once the run has used up its lead over the saving.
- A rack that flaps is set aside node by node. A gang still rolls back twice for a node that flaps more slowly than every 12 s.

## The rules in full

What Lockstep sees for itself counts for all runs. The node then gets no partitions and no copies, but still serves its copies and runs tasks for other nodes.

| The node | First set aside for |
|---|---|
| was out of reach, keeps restarting, or keeps losing links | 2 s for each node of the cluster, up to 30 s. To keep P5, a gang waits 12 s at most, and if a step with its launch takes over 9 s, only for a node that keeps going again. |
| has a disk that keeps failing | 20 s after three errors in 30 s, or 1 min after a second spell without writes |
| holds a run up with a disk that is three times as busy as all its partners' together | 5 min |
| holds a run up with a link that carries under 128 Mbit/s, and under a sixth of what two other machines carry between them. It then runs no tasks either. | 5 min |

What a program's tasks show counts only for their run, since the program may be to blame. The node then gets none of that run's tasks.
If the tasks of two users have failed or gone wrong only there, it gets those of no run.

| On the node | What happens | First set aside for |
|---|---|---|
| Workers die | Each task's second try is on another machine. If it fails there too, it comes back. | 2 min |
| A task kills 4 workers, or raises `OSError` with `EIO`, `ESTALE`, `ENOMEM`, `ENOSPC`, `EROFS` or `ENFILE` | The run recovers without that machine. It fails if the same task fails on a second machine, or three tasks in one step. | 4 min |
| Memory runs out | The kernel kills tasks and ranks first, the largest of them before the rest. Then comes the node, which is started again, and never its host before that. A task gets two tries on each of two machines, and a gang four in all. | 4 min |
| The program does not load, whatever the error | The run recovers without that machine, as above. | 4 min |
| A task hangs | After 1.5 s and eight times the longest of its name (15 s for the first), it also starts on an idle core elsewhere, or a wide one on an idle node. The first run to end counts, and only then may the other be killed. | 2 min |
| A task gives [other numbers](../docs/operating/health.md#wrong-numbers) | The run recovers without the node. | 24 h |

## Workers that die with one machine left

While only one machine is up, the run waits for a second. If only one has cores, a run whose workers get `SIGKILL` or `SIGTERM` tries again every 10 s, within the limit for recoveries, unless memory has run out.
