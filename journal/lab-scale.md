# The lab's size, on separate machines

Real MD had never run on more than 64 nodes, and never beside LAMMPS on the same machines at 1,200 atoms a core. The figures in
[docs/reference/performance.md](measurements-until-0.7.md#real-md-on-many-machines) are from f506c91 for real cores, from e37554c for the graph of 512 nodes, and from just before that for 125.
The first round, whose figures are below, used aa96124 on 16 VMs and 7815c13 on 64. The VMs had 8 vCPUs, a round trip of 3 ms, and tunnels on their own CPUs.

## How a sleeping potential learns the step

`forces(atoms)` sees only atoms, yet its cost must drift. We considered real clustering, but an atom may move only a fraction of a cutoff in a timestep, so 24 steps
cannot make dense regions as large as a node's share. Instead the force is so soft that atoms fly straight, and their mean distance from their lattice sites is a clock.
That gives each domain some noise in its cost for free. The force is not zero, or most blocks of a snapshot would repeat and never be sent.
A hot spot in space is a factor on that sleep, which `md`'s own balancer cannot see, so it tests the runtime's placement.

Its first run killed every worker: `lockstep.sleep` with a NumPy number could not be reported to the agent.

**Wrong measure:** the steps' work ÷ the time between their results gave a steady efficiency of 1.3. The simulation is up to three steps ahead of the results, which matters when costs change.
The steady figure now comes from the core-seconds that the nodes reported in that time.

## What the whole graph first showed

- With 8 nodes on one machine it gave 0.97, with 125 on 16 VMs 0.93, and with 512 on 64 VMs 0.88 and 0.93. The loss at 512 is mostly the start: the first result came after 25 and 17 s, and 0.95 of the cores were in tasks afterwards.
- No agent and no controller logged a turn above 0.2 s in the first two runs of 512 nodes. We did not read the third run's logs. The leader that lost power also lost the end of its log.
- **False recoveries at the start.** The first run had one, the second two and the third none. They came within 12 s of the start, when every node opens its links. Each time a link broke,
  and one end's machine was set aside for under a second. The same VM was at one end of all three links, and the kernels counted 1,048 repeated SYNs and 4 connections that timed out.
  So the network seems to have been silent there for over 4 s, which is when Lockstep gives a link up.
- **A loss costs the work in flight.** After the leader's loss, the recovery itself took 1.3 s. But every node throws its unsaved step away, so the gap is the part of the step that was done,
  then a whole step with fewer nodes and new links. With steps of 15 s, that cannot meet 4 s plus a step unless survivors keep their finished tasks.

## The false recoveries were our own flood

With 512 nodes on only 16 VMs, they came at each of three attempts. The kernels' counters, read once a second, showed 300 to 550 MB/s out of a VM for five seconds,
thousands of dropped packets, and then links that timed out.
`md` plans its domains at the start and every 30 timesteps, and it sent the last axis's cuts, 4 MB for 262,144 domains, to each of 4,096 partitions. That is 17 GB, for a snapshot of 2 GB.

**Wrong guess:** that new links failed to open, and that dialling again would help. The links that broke had been open for seconds.
Now a parent in the tree makes its leaves' excerpts, so only 128 partitions get all the cuts. Three starts on 64 VMs had no such recovery. In the two that we watched, the kernels counted
no dropped packet, repeated SYN or timeout, and no VM sent over 221 MB in a second. We did not try 16 VMs again. Four seconds of heavy loss from any other cause would still break a link.

## Long tasks outlive a recovery

| Option | Outcome |
|---|---|
| Keep finished pieces | A piece is finished only at the end of its step, so there are none to keep. |
| Keep outputs by the task's name | A repeated task may give other bytes, and its old readers' outputs would then belong to another history. |
| Hash every long task's inputs as it runs | It costs the agent time in every step, for a rare event. |
| **Hold the inputs and outputs, and hash them only after a recovery** | Chosen, and the only one built. Outputs are used only for the same call on the same bytes. |

In the simulation, with steps of 16 s and a node lost after 11, the step is saved 9.0 s later instead of 20.5, and 17 core-seconds are repeated instead of 180.
Tasks under 0.1 s seldom pass the agent, so they are still repeated. With all tasks looked up at once, agents had turns of up to 0.36 s, so they now take 32 a turn.

Among 512 nodes the recovery itself took 0.4 s, and 1.2 s from the new leader's election. The gaps went from 30.5 and 27.3 s to 26.3 and 17.1, in one run each.
We do not know why the first stayed so long. Outputs are kept where the partition ran, so one suspect is a move that the recovery took back.
Without any fault, gaps vary from 4 to 22 s at the peak, so one run says little.

## A commit on a node

The agent sent its vault the whole record, and the vault wrote it, twice a step. A file of its own for the plan would have needed an order between two registers in a crash.
Instead the plan comes first in the same file, and only pages that differ are written: at most 12 KB instead of over 131 KB at 65,536 partitions, in the same format.
The vault still encodes and compares the plan in memory.

## A shipped block could be overwritten

One start in four of 512 nodes failed, because a task crashed four workers on the same inputs. The link between agents let go of a parcel just before it copied that parcel's bytes,
if several had waited together, as they do while a link opens. That was safe while only the agent's own thread freed memory. But a halo link's thread also does, as it starts.
A test shows the damage on the old code. That it caused this crash is inferred.

## Where uneven scenes wait

Domains follow the atoms, but cells do not, and every step passes all atoms through their cells. In `clusters` with the vectorised SNAP, the forces are 0.17 s of a step of 0.74 s. The fullest cell takes 0.17 s to deal its atoms out
and 0.18 s to collect them, and its node sends and receives them all meanwhile. `drift` has the same chain. No grid that we tried removes it (one run each):

| Partitions, domains | `clusters`, s a step | Partitions, domains | `drift`, first 40 steps |
|---|---|---|---|
| 128, 2,048 (the default) | 0.74 | 128, 1,024 (the default) | 0.67 |
| 256, 256 | 0.93 | 256, 256 | 0.56 |
| 64, 512 | 0.83 | 64, 256 | 0.51 |

Pieces that follow the domains would remove the chain, and were not built. With LAMMPS's SNAP, `clusters` now gets 256 partitions and 2,048 domains, and has 0.89 of the cores in tasks.
Its step of 2.2 s is no better than the first round's, on other VMs. Letting the cost alone make partitions coarser left the lab's job with two a node, so beyond 256 they have at least 6,000 atoms.

SNAP with LAMMPS's code fell from 1.28 to 1.09 against the peer, mostly because one of LAMMPS's three runs was faster: 0.26 s against 0.30 and 0.31.

## Real cores, in the first round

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
