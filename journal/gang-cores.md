# How a gang shares cores

## With its analysis

The job drifts: in 15 steps, the analysis triples and then the simulation rises fivefold. It ran on two nodes of two cores, which also carried the controllers (`python -m benchmarks.gang`).
Waits in MPI count as lost, and the launch costs every case about 2%.

| Three runs each | Efficiency | With ranks uneven by 20% | Median latency |
|---|---|---|---|
| A fixed split, `static:1` | 0.70 | | 0.5 s |
| `turns`: the gang waits for the whole analysis | 0.90–0.93 | | 0.3 s |
| `auto`: it waits while the analysis fills half the cores, and 1% of a step more | 0.91–0.92 | 0.83 | 0.8–1.0 s |
| Analysis at idle priority, under ranks that nap in their waits | 0.93–0.94 | 0.92 | 2.3 s |

Turns give 1.3 times the fixed split. The last row breaks P4, and was only an experiment on virtual cores. It is the ceiling for a baton between a rank and a worker: 2% on an even job, and 11% on an uneven one. That baton is not built.
No policy can give 1.5 times on this job, since the fixed split already has 0.70. Three later runs each gave 0.91 for `auto` and `turns`, and 0.70 again. Short steps have [another problem](gang-pauses.md).

`auto` gains nothing over `turns` here, because the analysis's serial end takes 10 ms. We expect it to on many cores, where that end and the wait for the second copy would idle them all. Its price is that a result mostly comes a step later,
and that one gap can be two steps long. Lending one row for the analysis's brief last tasks, in the middle of a turn, would cure both. It needs the same baton.

## With fewer cores than ranks

Ranks that only yield are all runnable, which breaks P4. So those on a row pass a baton by futex: in `sched_yield`, which MPI calls when it waits, and else on a timer, for waits that never yield.
Four ranks with a sum every millisecond took 5.0 s on four cores, and 9.6 s on two.

### Roaming

After a loss, nine ranks on eight cores ran at half speed, since the two on one core set the pace. Now the sleeping rank of such a core is sent on every millisecond, to the core whose rank has run for longest, and runs there next.
So all ranks sit out in turn. Waits still pass the baton within a core, which moves no cache. Each rank has an inbox that is open only while it is awake and alone, so no lock is needed.

| Six ranks on four cores: time over that on six, with so much work between three sums | 50 ms | 10 ms | 2 ms | 0.5 ms |
|---|---|---|---|---|
| Fixed rings | 2.08 | 2.11 | 2.22 | 2.68 |
| Roaming, where 1.5 is ideal | 1.57 | 1.69 | 2.14 | 2.78 |

These are medians of three steps in one run each. A slice of 0.4 ms gave the same at 10 ms.
A script of 32 ranks under LAMMPS's SNAP, on 8 × 4 quiet cores, kept 0.86 of its speed without one node, and 0.61 with fixed rings. The ideal is 0.875. That is one run each of `benchmarks.gang.faults script --loss`.

- *Rejected:* LAMMPS's `balance` with weights. It changes the digits, and so the bytes would depend on faults.
- *Rejected:* to signal the rank that gets the visitor. A script that runs `exec` loses its handler, and would die. Each rank has a timer instead.
- **A bug on the way.** One run in seven hung. `sched_yield` wrote the ring's next seat back just after the timer's handler had changed it, so a rank was in no ring. A stress of random waits lost two ranks within 30 s, and none after the fix.

## Over nodes

One core with two ranks halves the speed, so from 16 nodes on the default rank count leaves a node's worth free.
The first placement packed the ranks and kept whole nodes as spares. The simulation showed that this breaks P5, since a spare that heals never simulates. Now all nodes are filled evenly, which also evens out the analysis,
and the queue gives a gang no more nodes than it needs. A move takes effect two or more steps later, which is too late for P5 with long steps, so a node that returns gets a recovery.

## With other gangs

With more runs than cores, two gangs each held a row on one node and waited for the other's. On shared nodes a turn now takes a ticket in a second fence, by Skeen's algorithm, and every node gives out rows in the order of the tickets.
A fair share that is a little below a gang's ranks still halves its speed. The queue could round shares to what gangs can use.

## The rules as built

The ranks have the cores for a step. Under `auto`, on a node that no other run shares, a rank that waits lends its core to the analysis of the step before, and has it back within about 0.25 ms.
The rest of that analysis gets the cores between two steps, so a result can be a step late. Tasks are suspended by a signal, which can interrupt a system call in compiled code.
They only take turns once a task has had threads or child processes, or ranks keep sleeping, perhaps for a task's lock. The node's log says so. If the ranks leave a core on each node, steps of under 2 s follow each other without a pause while the analysis keeps up.
Time in which a rank keeps calling `sched_yield`, as MPI does in all but its shortest waits, does not count as useful.
Ranks that share a core pass it on when they wait in MPI or `sched_yield`, or else after 10 ms, by a signal.
With under two ranks a core, all sit out in turn, for 1 ms, which evens out timesteps of 10 ms or more. Otherwise one shared core halves the speed. A gang moves, by starting again, whenever other nodes would make it 20% faster. It takes no more nodes than its ranks need, unless `--nodes-min` or `--nodes-max` asks for them, and [fewer if those are faster](sizing-gangs.md).
