# Scale: the bottlenecks, in the order in which we met them

The load is `nodes-N-*`: 32 virtual cores a node, 8 partitions a node, 26 neighbours, sleeping tasks of 0.5 s.
"Busy machine" means 16 CPUs shared with other work, at a load of 40 to 100. Those figures are hints.
Each figure is one run. Current figures are in `docs/reference/performance.md`.

## 1. Brief tasks waited behind long ones

Five steps on 64 nodes gave 0.77 (busy machine). The trace showed joins and reductions of 0.1 ms waiting for
one of their own program's cores, each held for 0.5 s, at every level of a reduction tree. A task below 2% of the
recent mean now takes the next free core, whoever owns it (`core_table.py`).

On virtual cores there was a second queue: one worker served all 32 rows, so a join also waited behind
the next step's unfoldings. Those now have a worker of their own, and a sleeping task is timed from when it got its row.
This hides the hand-over to a worker, which the benchmarks of small tasks measure on real cores.
Together, on 8 nodes: 0.875 to 0.898, where runs that should agree differed by up to 0.03.

**Wrong guess:** that the grants let the analysis be eaten too early. Giving the simulation all cores up to a lag of
1.5, 2 or 3 gave 0.879, 0.869 and 0.899, against 0.879. With 3 s steps the simulation is on its critical path and never gets ahead.

## 2. Wake-ups: an agent that naps (rejected)

An agent's profile is flat and cold. We let it sleep for 0, 1, 2 and 4% of a task's length after each turn, so that events
would gather: 30.9, 28.1, 27.3 and 24.5 CPU-seconds for a run of 8 nodes, at efficiencies of 0.898, 0.879, 0.875 and 0.869.
A real node has CPU to spare and would only lose. The experiment was one `time.sleep` at the end of `Agent._settle`, and was not committed.

## 3. The first run of 512 nodes: 0.738, with all 32 CPUs full

**The leader could not keep its lease.** It had the same CPU share as each of 2,000 other processes, and the lead changed
hands three times in the first 15 s of the run. A local cluster with more than 8 nodes for each CPU now starts them at niceness 15, as
batch processes: a wake-up then preempts nobody, and events gather just when the CPUs are full. No failover followed.

**Views.** Each task read its slice of each of 26 halos: 29 views a task, each pickled, tracked, sent and mapped.
We changed the *program*, not the runtime: with `gather_halos`, one task joins the halos, as an MD code assembles its
ghost atoms. Tasks wait for the same data, one hop later. A program that slices many small blocks still pays for each.

Both together: 0.846, and 55 to 46 millicores a node. We did not measure them apart at this size.

## 4. What is left at 512 nodes on one machine

The 11 to 13 s steps keep 86 to 96% of the cores busy, and the 3 s steps 68%. Whenever steps are short, the 32 CPUs are full.

- A 3 s step has 40 tasks a round for 32 cores, so rounds must overlap. An event model of the 64-node load with no shipping gives
  0.96 if all nodes take their partitions in the same order and hops are free, 0.93 with 40 ms a hop, and 0.84 if each takes its costliest
  first. So the order is right (only a partition with many more tasks goes first). Hops took 60 to 130 ms on the busy machine. That may not
  be the whole gap: 27 nodes on a calmer machine still took 3.6 s a step, and we did not model that layout.
- The first step opens about 33 links a node. A TLS handshake cost 9 ms of CPU over both ends on the busy machine; leaving the roots out
  of the chain saved only 4%. That is nothing for a real node, and several seconds of a machine that holds 512.
- A slow node keeps its partitions for five steps, because placement travels four steps ahead. Those took 8 s instead of 3.7 s,
  as it ran its own tasks on the critical path (0.58 on 64 nodes). Slow nodes now push their tasks to peers: 0.79.

## 5. One dead machine cost two recoveries and a failover

Killing 16 nodes of 512 stopped results for 17.8 s. The first broken link set one node aside. That recovery waited 2 s for the
other 15, placed work on them since they were not yet overdue, and a second recovery followed. Now a node whose
link to the leader has closed is evicted at once if another node of its machine is out. Then the leader resigned because a standby
heard 496 nodes to its 495. A standby must now hear 3% more. Both changes were checked on 27 nodes only: one recovery, no failover, a gap of 6.0 s.

While a controller was dead, each node redialled it 4 times a second. A node that has a leader now tries once a second.

## 6. "Network-bound" was untrue for small snapshots

The meter covered only the writing of a copy. One that fits in the socket's buffer is written at once, so on a 4 Mbit/s link the status said
"analysis-bound". The meter now runs until the receiver's verdict, less the time that the receiver spent on its disk.

## 7. Long runs

Near-empty steps wait for the ledger and little else, so a commit now saves one step and publishes one if it can.
On a quiet machine the run makes about 200 steps a second; on the busy one, 15 to 45, with no process above a third of a core.
A whole run of 101,000 steps on the busy machine made 92 a second. Lockstep's own processes were level from step 20,000 on. etcd's memory and
file level off by then too, once compaction has begun. We did not measure the single commit's own gain. Shared memory peaked at 5.0 to 5.5 of a node's share of a snapshot
at the lag limit, and at 5.0 through a recovery, against the formula's 6.

## 8. A moving hot spot scattered the partitions

On 512 nodes (0.526, overloaded machine) a node had 259 descriptors, against 104 on drift. Levelling gave a partition to the
emptiest node anywhere, which then needed links to its 26 neighbours. To take CPU contention out, we ran this load's graph on the
simulated cluster, which matched real processes within 3 points at 8 nodes. These figures are simulated, with 64 nodes:

| Placement | Efficiency | With section 9's first change | Links a node has opened |
|---|---|---|---|
| Levelling (commit 0fa6586) | 0.788 | | 47 |
| Recut the nodes that are out of balance into consecutive runs | 0.751 | 0.842 | 34 |
| No moves | 0.759 | 0.882 | 24 |

**Wrong guess:** that moving borders would mend it. A layout is four steps late, so the long cold runs that it lays ahead of the spot
are hot when they take effect. With shipping switched off, runs lose to scatter on this spot, by 0.32 to 0.37, and tie on slow nodes.

So above 17 nodes, partitions stay while shipping is cheap and keeps the cores busy (`relief.py`). If it does not, runs are recut, which
bounds the links. Up to 17 nodes are all linked anyway, and keep levelling. With 512 simulated nodes, this and section 9 gave 0.704 to 0.841,
and 104 links to 35. Links that are idle for 30 s now close.

## 9. Long tasks were shipped as if they were short

- A thief asked for a third of its cores ahead, to hide the round trip. A 0.5 s guest then waited a whole wave, so owners shipped only from a long queue.
  The lead time is now 20 ms, whatever the task's length: 0.76 to 0.88 (simulated, 64 nodes, no moves).
- **Rejected:** offering from a shorter queue. Balanced nodes traded tasks, their rounds stopped overlapping, and an even load fell from 0.93 to 0.83.
- A thief keeps a core free for its simulation, yet counted its own waiting analysis, and so did not ask. Asking whenever the other's backlog is longer
  gave 0.95 in the simulation, only 0.809 to 0.822 on 512 real nodes, and several times the traffic on balanced loads. It must now be twice as long.
- A slow node pushed only to peers that had once asked it. It now takes a peer as fast until it learns otherwise: 0.788 to 0.843 (simulated, 512 nodes).
- The simulation did not show the next one. A slow node that pushes its work away runs only joins, which are too brief to show its speed,
  so it forgets that it is slow. Keeping the estimate while evidence is scarce gave 0.795 to 0.822 on 8 real nodes, and 0.679 to 0.757 on 512.

On 8 nodes a round is two waves of tasks whatever we do, so even a balanced load reaches only 0.83 in the simulation.

## 10. A loss caused a storm of connections

With 125 nodes on 11 VMs, descriptors rose to 260 a node after two faults, and losing a machine stopped results for 11.2 s.
The orphans were scattered. And shipping peers are offsets in the list of nodes, so every node's 16 peers changed with its length.
A lost node's run now goes whole to its partner, which has the pieces, and the list keeps the places of those that left: 135 descriptors, and 8.2 s.
Where pieces are dear to ship, a recovery still levels.

Cutting off a fifth of 512 nodes still costs 13 to 16 s. Noticing takes 3.2 s and the recovery 1 s. The rest is the first step, in which a fifth of the nodes
have double work, new links to open, and no costs measured. **Rejected:** analysis first after a recovery, which changed nothing (8.3 s against 7.8 s for a machine).

## 11. Overload raised false alarms

- The leader keeps the median lateness of the reports. Above 0.15 s the status line says "overloaded", and a silent node whose link is open gets three times as long.
- While nodes join, a leader trails an idle standby. It now yields only once it has stopped gaining.
- A controller that was ousted alive several times in a minute waits that many leases before it takes over.

Each has a test in `tests/scale/test_overload.py`. No run of 512 or 1,000 nodes since has had a false recovery, but we did not repeat the worst overload.

A fault that looked like placement was not. A node without partitions volunteered to every owner every 10 s, and each gave it its most urgent task, until
dozens waited on its one core. It now asks only for a program of which it has nothing queued.

## 12. Separate machines

512 nodes on 64 VMs beat the same on one machine, whose 32 CPUs they fill. An agent's profile is flat, with about 40% in TLS links, so we cut nothing.
CPU-burning tasks on four 2-core VMs lost 12 points against one machine. Those VMs were 99% busy: 9,000 packets a second of second copies go through a tunnel on the
same two cores. With a third core for the network, the gap was 1 point.

1,000 nodes on 58 VMs needed no recovery, but their 3 s steps took 5 to 6 s, and the hot spot's cores were idle enough to set off moves. We did not find the cause.
The lead may have changed hands twice in those runs: the logs were read while the cluster was being stopped.

## 13. etcd's growth

Its file held 30 to 60 s of history, and it kept five old log segments. It now compacts every 2 s and keeps only the segments that a restart needs.
Memory still rises until step 6,000, by 20 MB a member: etcd 3.4 keeps its last 5,000 entries for slow followers, and has no flag for that.
**Rejected:** comparing revisions in place of values, which would halve each entry. A ledger that was put back can repeat a revision.

## 14. Work that grew with the partitions

A program of 64,000 empty partitions on two nodes of one core had a healthy node evicted twice in its first minute. A profile showed two causes.
A slow node sorted through its whole ready queue on every turn, for 0.25 s each time. That went with the new rule for [stealing](placement.md).
And all of a node's partitions ended in the one turn in which the step's last graph was posted, which took 1.2 s of CPU time and up to 2.8 s on the clock.

What an agent does for each partition, when a step ends, gets its credit or is restored, is now a queue of which a turn takes 500 (`chores.py`).
The longest turn with 32,000 partitions on a node then took 0.26 s, and the program ended after 61 s, where it had not ended in 130 s. We did not time the two changes apart.
Agents and controllers now log every stretch between two ticks that takes over 0.2 s of CPU time, so a real cluster shows its own long turns.

**The lease** is renewed by a thread with its own link to the ledger. A leader whose loop is stuck must still be replaced, so the thread stops when the loop has not turned for 6 s.
That is the price: a leader in an endless loop now holds office for 8 s instead of 2. One that is frozen, killed or cut off goes as fast as before.

**The plan** has a key of its own, written in the record's transaction when it changes. The record's value fences both, so the plan is never sent for comparison either.
Nodes were already sent a plan only when it changed. Each node still writes the whole record to its own disk on every commit.
Splitting that needs two registers that stay consistent through torn writes, and was not built.
