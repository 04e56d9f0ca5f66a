# The lab's size, on separate machines

Real MD had never run on more than 64 nodes, and never beside LAMMPS on the same machines at 1,200 atoms a core. The figures are in
[docs/performance.md](../docs/performance.md#real-md-on-many-machines). Those on 16 VMs are from aa96124 and the commits just before it, and those on 64 from 7815c13.
Both came before the reuse of graphs, and before domains followed the cores. The VMs had 8 vCPUs, a round trip of 3 ms, and tunnels on their own CPUs.

## How a sleeping potential learns the step

`forces(atoms)` sees only atoms, yet its cost must drift. We considered real clustering, but an atom may move only a fraction of a cutoff in a timestep, so 24 steps
cannot make dense regions as large as a node's share. Instead the force is so soft that atoms fly straight, and their mean distance from their lattice sites is a clock.
That gives each domain some noise in its cost for free. The force is not zero, or most blocks of a snapshot would repeat and never be sent.
So the benchmark drifts in time and has slow nodes, but **it has no hot spot in space**.

Its first run killed every worker: `lockstep.sleep` with a NumPy number could not be reported to the agent.

**Wrong measure:** the steps' work ÷ the time between their results gave a steady efficiency of 1.3. The simulation is up to three steps ahead of the results, which matters when costs change.
The steady figure now comes from the core-seconds that the nodes reported in that time.

## What the whole graph showed

- With 8 nodes on one machine it gave 0.97, with 125 on 16 VMs 0.93, and with 512 on 64 VMs 0.88 and 0.93. The loss at 512 is mostly the start: the first result came after 25 and 17 s, and 0.95 of the cores were in tasks afterwards.
- No agent and no controller logged a turn above 0.2 s in the first two runs of 512 nodes. We did not read the third run's logs. The leader that lost power also lost the end of its log.
- **False recoveries at the start.** The first run had one, the second two and the third none. They came within 12 s of the start, when every node opens its links. Each time a link broke,
  and one end's machine was set aside for under a second. The same VM was at one end of all three links, and the kernels counted 1,048 repeated SYNs and 4 connections that timed out.
  So the network seems to have been silent there for over 4 s, which is when Lockstep gives a link up. We did not find out why. Dialling again before a link has carried anything would be safe, and was not built.
- **A loss costs the work in flight.** After the leader's loss, the recovery itself took 1.3 s. But every node throws its unsaved step away, so the gap is the part of the step that was done,
  then a whole step with fewer nodes and new links. With steps of 15 s, that cannot meet 4 s plus a step unless survivors keep their finished tasks.

## Real cores

**LAMMPS needs the energy too.** Its first SNAP runs took 0.19 to 0.21 s a timestep, and 0.29 to 0.32 s once they summed the energy on every timestep, as a snapshot needs. Its `Pair` time went from 0.10 to 0.14 s.
Balancing by time did not help it there (0.32 s). Its two MEAM runs took 5.4 and 3.4 s a step on the same VMs, so a single run of the peer can flatter us by half.

| Job on 16 × 7 cores | Partitions, domains | Step, s | Where the rest goes |
|---|---|---|---|
| SNAP | 64, 1,024 | 0.233 | Halos 0.09; unfolding and the wait for it 0.05; workers 0.04; links 0.03 |
| | 64, 896 | 0.246 | |
| | 64, 448 | 0.256 | Halos 0.19 |
| MEAM | 64, 128 | 1.45 | Halos 0.25; network 0.13; tasks on the same node 0.09 |
| | 112, 112 | 1.43 | |
| | 16, 112 | 1.62 | |
| | 64, 448 | 3.85 | Halos 0.41; network 0.12. This was before rates were measured, when 128 domains took 1.55 s. |
| `clusters` | 1,024, 8,192 | 2.05 | Unfolding 0.04; workers 0.03 |
| | 256, 4,096 | 1.88 | Unfolding 0.01 |
| `drift` | 256, 2,048 | 0.81 | Halos 0.13; workers 0.07; unfolding 0.06; network 0.05; links 0.05 |
| | 256, 512 | 0.70 | Halos 0.15 |

- **Wrong guess:** that a multiple of the 112 cores would pay. On machines of unequal speed, no count fills all cores evenly, and smaller tasks help more.
- Above a million atoms the default division is too fine, and at 1,200 atoms a core it is right.
- SNAP's tasks take 0.16 s a core, against LAMMPS's `Pair` time of 0.14 s. Even without any wait, the ratio would stop at 1.8.
- Measuring the nodes' rates changed little on these 16 VMs: SNAP 0.241 to 0.236 s, `clusters` 2.15 to 2.13 s, `drift` 0.84 to 0.81 s (with a faster board), one run each. It nearly halved the tasks shipped in SNAP and `drift`.
- SNAP with 19 million atoms on 64 VMs takes 5.66 s a step, of which 4.8 s are in tasks, against LAMMPS's mean `Pair` time of 3.9 s and step of 8.2 s. The goal of 1.9 needs 4.3 s,
  so no schedule can reach it. The tasks must get cheaper, and 131,072 domains of 145 atoms are the first suspect. We did not try fewer.
- LAMMPS with `rcb` had done 70% of `drift` when it was stopped after 120 s, its start included. Lockstep's whole run took 97 s.
- LAMMPS gave no result for a data file of 2 million atoms in our first try, perhaps because it broadcasts the lines in small batches. The benchmark now converts the file on one rank first.
