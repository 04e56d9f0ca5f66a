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

## What earlier formats lack

[The manual](../docs/internals/formats.md) has today's forms. All of these are still read.

| Data | Earlier forms |
|---|---|
| An archive | Format 1 had no partition and no `large/` files. It is upgraded when it is opened, and its rows of any size are read. |
| A packed result | Format 2 marks NaN and infinity in the line. |
| A run's record | It is written in the new format when it next changes. Before 3, a run has its id in place of a series. Before 4, the plan lay inside the record. 4 adds the arbiter, `keep_last`, `remedies` and the compressed tables. 5 adds the nodes that are finishing shipped tasks, and the count of users' orders. 7 adds the versions of the orders that it has obeyed, and drops 6's list of stops. 8 adds each leader's last change, and the long tasks that are not compared. 9 and 10 have `in_numbers` in each doubt, as their checkpoints and `steps-in-doubt.json` do, which is ignored. 10 adds `unheard`, `tickets` for the last eight orders, and `plan_digest`. 11 adds `releases`, and the holders of partition 0 in `archives`. 12 adds `excused` to the plan, `writes`, `written`, and `overrides_to` to a change of steering. 13 adds `remnants`, and `lost` to the plan. |
| `settings` | 3 adds the voters, the ballot and each run's latest orders. 4 keeps those by leader, with whether a later one knew of them. 5 does the same for drains, in `decisions` with their tickets, and adds `lineage`. In a node's copy, `drains` is that of formats 2 to 4. |
| `nodes` | Format 1 has no racks. |
| The ledger's values | Those of format 1 are bare, and are wrapped when they next change. A `ledger.sqlite` of format 1 is upgraded when it is opened. |
| A node's folder | Without `orders.*`, the `drains.0` and `drains.1` of 0.7.0 and earlier are read. Releases up to 0.9.2 wrote no seals. `lockstep unlisted` dates from 0.7.0. |
| A gang's piece | In 0.9.1, `lockstep gang: unfinished 1` holds pairs of paths: a file that a rank fed through a pipe, and a marker that stays if that was cut off. A bare name lies in the output folder's `.lockstep/`. |
| A bundle | Before 0.4.0, only one with prepared inputs had `other_files`. `variables` dates from 0.5.0; `unmentioned`, `meaning` and `library_settings` from 0.6.0; `script`, `with_main_part`, `read_by_script` and `copied` from 0.8.1. `imports`, `pickle` and `placeless_pickle` came after 0.9.1, and `findings` after 0.9.2. Up to 0.9.1, `library_settings` had `jax` (which may list the modules to import first), `matplotlib`, `mpmath`, `torch` and `*`, which has literals by JSON lists of a module, a variable and keys. |
| A snapshot of `md` | The `header` has the time and boundary since 0.3.0, without which the box is periodic, and `first` since 0.4.0. `cell dividers` date from 0.8.0, and `first atoms` and `first box` from 0.8.1. |
| A cluster's files | `folder` in `launch.json`, and the last snapshot's entry in `job.json`, date from 0.6.0. Without `inode`, as in 0.9.0, a folder whose original is gone counts as renamed. Steering notes of format 1 lack `overrides_to`. Before 0.5.0, `DIR/nodes` was the folder itself, which the next start moves, and one `revoked-SERIAL.serial` can stand for all of a name's serials from that time. |
| A checkpoint | `checksum` dates from 0.4.0. Format 2 adds the steps in doubt, and 3 `overrides_to`. |
| An output folder | `gaps.json` dates from 0.3.0, and `steering` in `run.json` from 0.8.1. If `joined.json` has no `format`, a compressed file's streams are merged when the folder is opened. `sweep.json` of format 1 is read. |
| A translated script | All run unchanged. Format 1 lacks `paths`, `stray`, `Kept`, and a `Handover`'s `stretches` and `witnesses`. 2 to 5 lack `is_triclinic`, 2 to 4 `lacking` and `net forces`, 2 and 3 `Dense`, and 2 `rebuilds`. Only formats up to 5 have a `Handover`: commands that a new LAMMPS carries out on all atoms, as an output or as a run's `opening`, before its first timestep. `rebuilds` says when LAMMPS would rebuild its lists, if one depends on that, and partition 0 then saves blocks named `last rebuild`. |

A snapshot of `lammps` of format 2 to 8 loads unchanged:

- Format 8 lacks the kernels' libraries. Formats before it lack the heap's list of the handlers that `exit` would call, and the box's `History`.
- Up to 0.9.2, `unpublished bytes` has the size of a backlog of files, which the analysis carried. The next step publishes all of it.
- Up to 0.9.0 there are no `final` blocks, and a run keeps its neighbour distance. `first box` dates from 0.8.1. Early snapshots have neither `per_atom` nor `sample`.
- Format 6, that of 0.8.0, lacks the lengths of the headers that fixes wrote, the bytes that closed their files at the script's end, the sample of a system after `clear`, and the changes of ids and images since the last report. Its run does not publish what an appended file held before.
- Format 5, that of 0.6.0 and 0.7.0, also lacks `whole state`. Its `state` is `None` once the script has ended, and `outputs` and `backlog` have the parts of files that this step and later ones publish.
- Format 4, that of 0.5.0, also lacks `jumps`. Format 3, that of 0.3.0 and 0.4.0, also cannot stop within a `minimize`. Format 2 also lacks the place within `run ... every` and the folders that the script has made.
- Format 1 has no block `state`, but a restart file in `restart`, and the commands that had made settings in `cursor`. Its next step converts it, or computes the script again from its start if those lack some of its state.
- A run without `open length` keeps its rehearsal's steps, and its minimisations are not cut. One without `most atoms rehearsed` is always rehearsed whole.
