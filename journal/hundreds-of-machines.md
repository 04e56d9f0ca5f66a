# Power cuts, lost racks and hundreds of machines

## The questions

One machine cannot answer these. Its nodes share a page cache, which a kill does not empty, and it holds neither 190 million atoms nor 1,000 nodes.

1. Do `md` and a script's gang give the bytes of a calm run after every machine loses its unsynced writes, and after a rack is lost? Six machines in three racks can tell.
2. Does one `md` run work on several hundred machines, and keep its bytes when a rack is lost?
3. Do 190 million atoms take the time and the memory for each atom that 19 million take? That needs about 30 machines of 32 GB.
4. On those machines, how busy are 1,000 nodes with sleeping tasks, and how long is the gap when a machine of 512 nodes fails?

The [performance page](../docs/reference/performance.md#on-separate-machines) has the figures and the machines. This entry has what broke, and what was tried.

## The first power cut failed the run

All saved data came back. But Numba does not sync its cache, and the 116 files of kernels that one node had compiled were empty. That machine held unsynced writes for minutes.
Numba raises on an empty index, so every run of `md`, and every script, failed there from then on. No kill shows this, and the simulated disk has only the vault's files.

| Option | Outcome |
|---|---|
| Catch the error of unpickling | Not built. A hole inside the machine code still unpickles. |
| Empty the cache whenever a node starts | Not built. Every restart would cost 45 s of compiling. |
| **A checksum after each file's pickle** | Chosen. The torn caches healed, and the runs gave the calm bytes. But each cut tore the new files again, so gaps were 61, 33 and 24 s. |
| **And a sync of each file** | Added for those gaps. It has not been through a real cut. |

The library that calls LAMMPS's pair styles is now synced too. A user's own cached kernels may bypass our code, so a confined worker removes the empty ones when it starts. Other damage to those is not noticed.

## Among hundreds of nodes, one is always slow

On 420 machines of one core, and on 360 after a rack was destroyed, the gang started again every two or three steps, and a launch took about 10 s.
The leader placed the gang anew whenever any node was benched or came back. It then dropped every node under 0.7 of the usual speed, and took back every one above 0.85.
A launch loads each core with hundreds of connections, which probably made the next node seem slow.

Now nodes join only once they add a twentieth, unless a fault took them away, and so small a change does not end the rest between two moves. A benched node is still left at once.

| One run of 50 steps each | Step, s | Partitions moved | Time lost to launches and recovery |
|---|---|---|---|
| Before, with the loss of the rack | 8.9, and 9.0 on the 360 alone | 19,370 | 0.42 |
| After, with the loss of one machine of the 360 | 3.6 | 22 | 0.21 |

The price is that up to a twentieth of a large run's nodes may only analyse. A gap of 8 s still comes about every twelfth step, probably when another slow node is left.
Even so, 30 machines with 210 cores need only 1.6 s a step. On one core, a rank competes with the agent, the vault and the tunnel.

## Cuts that follow the cells

The leader bisects the cells among the nodes, and `md` bisects the box by other rules. An atom whose domain is not on its cell's node travels in every step.
The commit "Cut md's box where the nodes' cells part" made each cut prefer the widest gap between the nodes' homes. These are the shares of atoms that travel, computed from both bisections:

| Nodes | 3 | 8 | 16 | 30 | 64 | 512 |
|---|---|---|---|---|---|---|
| An even system, before and after | 0.33, 0.05 | 0.50, 0.01 | 0.01, 0.01 | 0.58, 0.25 | 0.51, 0.02 | 0.07, 0.07 |
| `clusters`, on an even grid | 0.18, 0.18 | 0.43, 0.34 | 0.54, 0.51 | 0.76, 0.58 | 0.78, 0.74 | 0.93, 0.88 |

**Wrong guess:** that this limits the melt. On 30 machines its mean step was 2.37 and 2.11 s with the change, and 2.41 and 2.26 s without, in turn. That is within the noise, and some halos grow, so the change was taken back.
It may pay on 8 or 64 machines, where it was not timed. All runs of `md` on 28 to 420 machines had it, except those two.

## Leads

- **A link broke without a fault,** once, while three machines each sent a copy of 0.7 GB. The recovery repeated 30 s of work. The tunnels may have been silent for 4 s, which we did not check.
  [One silent connection](bugs/one-dead-connection-cost-a-recovery.md) no longer does that. Congestion alone does not either: three nodes and their controllers shared a saturated 200 Mbit/s for 105 s, with queues of 2, 50 and 500 ms and 6,846 dropped packets, and had no recovery.
- **A data file passes whole through every node.** Of its time to the first result, parsing is the smallest part.
- **The last snapshot came at 40 to 70 MB/s,** so fetching 20 GB took longer than the run of 16 steps. We did not find out whether the client or its tunnel limits that.
  Later, with two of the 30 machines dead, a new run's snapshot of 2 GB had not arrived when its client was stopped after 120 s. The data file was therefore timed on three machines only. [The cause](bugs/last-snapshot-took-thousands-of-connections.md) was found later.
- **A node held 600 to 970 TCP connections** among 360.
- **With 1,000 nodes, no partition left a slow node,** and the efficiency is that of 0.2.0. We did not find out why.
- A gang cannot have sleeping tasks, so the benchmark of [the lab's whole graph](lab-scale.md) on 512 virtual nodes no longer ran, and was removed. Nothing has run the resident timestep on more than 420 cores.
