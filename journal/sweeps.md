# Sweeps

## The problem

A sweep was the replicas of one run. Only scripts had them, none could be added or resumed apart, and the table had a column for each replica and value.

## The design

Each member is an ordinary run with an ordinary output folder, on one cluster that starts once. Its parameters travel in its bundle's manifest. The leader knows nothing of sweeps.
Twice as many members are under way as can run, so memory does not grow with their number.

## Speed: the goal of 1.1 is missed

Twenty temperatures of 2,048 Lennard-Jones atoms and 500 timesteps, on two cores of a busy machine, one run each. Lockstep also renders, measures and saves five steps of each.

| | Wall time | CPU time |
|---|---|---|
| Plain LAMMPS, two at a time | 9.6 s | 19 s |
| Replicas of one run | 23.5 s | not all counted |
| A sweep, with `ranks = 1` | 69.8 s | 104 s |

So replicas stay. A member is loaded twice, to be packed and on its node, each time in a new interpreter:

| CPU seconds | Packing | On the node |
|---|---|---|
| Imports | 0.67 | 0.67 |
| Rehearsing the script | 0.23 | 0.23 |
| Loading kernels | | 0.41 |
| Writing the bundle, or naming the code | 0.08 | 0.14 |

That is 2.4 s of the 5.2 s that a member took, and its tasks were about 0.7 s. The rest has not been traced. A script that `md` runs is also translated and tried.

## Leads

- Fork both loads from a process that has imported the app and loaded the analysis's kernels. That would save 1.75 s. A node's must be confined after the fork.
- Let one rank serve several replicas in turn, which would remove their 20 MB each, and give replicas this table.

Ten members of such a script that `md` runs took 5.6 CPU seconds each, by sampling the processes: 1.3 to pack, 0.9 to translate and try the script, 1.8 to load on the node,
0.4 in workers, and 1.2 in the services and the client. No part is a third, so the first lead alone would leave a sweep five times as slow as plain jobs. It was not built.
