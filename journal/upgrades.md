# Upgrades of LAMMPS, of Lockstep, and of a cluster's addresses

## A script whose memory image no longer loads

A snapshot of `lammps` is a memory image, and holds addresses of one build's code. After `pip install -U lammps`, from
2025.7.22.2 to 2025.7.22.4, a paused script was refused for ever. Both wheels call themselves 20250722.

| Option | For | Against |
|---|---|---|
| A restart file in every snapshot | It goes on at once, from the saved atoms. | It loses running sums, random streams and contacts, which is why [images replaced it](lammps-restarts.md). Every step would pay for it, and the runs that are already paused have none. |
| Replay, then put the saved atoms in | The trajectory has no jump. | Thermostats, rigid bodies and contacts would belong to other atoms: a state that no LAMMPS could reach. |
| Replay, and say nothing | The least code | On threads the replay is another trajectory, and a crack or a nucleus would move between two steps with exit 0. |
| **Replay, and compare with the saved atoms** | Exact where it can be, and known where it is not. It needs nothing new in a snapshot. | It takes as long as the run so far, in one task. |

Only the last was built; the others fail on their face. A copper script that 807a752 stopped under the older wheel, on one thread, went on under
the newer one with the same bytes in `results.jsonl` and in its dump as an unbroken run (one trial, 2,048 atoms, 300 of 600 timesteps).

A replay that differs stops the run, because the old build can still continue the true trajectory, and only the user knows whether that matters.
The node that declares the step decides whether to replay. So a task that is shipped to a node with a stray build still fails by name, and does not replay on every step.
A replay that was shipped was once seen to run twice, on the node that took it and on its owner. That costs a core, and was left.

LAMMPS's version was also part of a run's identity, which would have refused the resume before any snapshot was read. Stored identities keep that entry, and comparisons skip it.

## Nodes of another release

The leader already compared versions, but 93c67b4 and 807a752 both say 0.2.0. A protocol number must be raised by hand, which is what had been forgotten.
A checksum of the messages' schemas misses a change of meaning, and `md`'s halos and the board's frames have no schema. So a release is named by a checksum of all source files.
The price is that a changed comment counts too, and that a checkout which is edited under a running cluster has its restarted nodes refused.

A node of another version also used to be sent records, and its own were believed. It is now only listed.

Raising the version showed that a bundle loaded only under the release that packed it, so no checkpoint would have resumed without its run file.
An earlier release's bundle now loads if the program still has the same partitions, steps and identity.

## The adapter for pair styles

It was cached under LAMMPS's version, but `pair.h` differs between updates of one version. A key made of the headers was tried first, and dropped: nodes that share the cache
need not have the headers, or the user's `CPATH`. The key is now the library's size and its first MiB, which has the linker's checksum.

## Other addresses for etcd

etcd keeps its members' URLs in its data, and ignores the flags from then on. `--force-new-cluster` could keep that data, but someone would have to choose the most recent member.
The leader can already rebuild a lost ledger from the nodes, so the members set their data aside and found a new etcd. A second start with `--interface` took 4 s under Slurm 22.05.
Data from before 0.3.0 does not say which addresses it had, so the first start after an upgrade must keep them.
