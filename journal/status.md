# Status that does not lie

Release 0.2.0 showed healthy figures in four kinds of trouble. Each time, the display rested on a
sample or a memory that left the trouble out.

## Plots

A plot took every 2^k-th step, so that it had at most 400. A value that comes in steps 9, 19, 29 and so on is
never in an even step, so it vanished once a run passed 400 steps. A NaN between two samples vanished too,
and one on a sample was skipped, so the line went straight through it.

| Option | Verdict |
|---|---|
| An odd or random stride | It finds sparse values, but still misses single NaN steps and spikes. |
| Ask the vault for lines without their images | A result has one checksum, so the vault would serve unchecked bytes, or read every image all the same. |
| Read every step, and keep each stretch's extremes and its first and last NaN | Chosen. It is exact, and a plot stays at about 400 points. |

Reading every step of a cluster's run also fetches its images: 100,000 steps with 1.5 MB frames would be 150 GB from a keeper's
disk. So the reader stops after 2 GiB, and the page says how many steps it covers. It visits steps in jumps of 0.618 of the run, coprime
with its length. The first 100 steps then reach every tenth of the run and every residue of a period of ten, and the order needs no memory.

A folder's lines were first found by bisecting the file for each step. With 100,000 lines of 1 KB, that took 106 s (54 s of CPU) until the
plots were whole. An index of line offsets takes 23 s (12 s of CPU), and has 11,500 evenly spread steps on the page after 3 s. Each is one run on a busy machine.

To show the latest image of each name, the reader keeps one byte for each step: the number of that step's set of names.

## Dead nodes

The roster is built from greetings, so a new leader had never heard of a dead node. The standby's memory of who was present would
not survive its own restart, and run records name only the nodes that work for a run. So the ledger has one more key, which is written at most once a
second and only when the set of nodes changes. It decides nothing, so losing it with the ledger costs only the display.

## Hung tasks

The verdict came from the last published steps, so a run that published nothing kept its last verdict and efficiency for ever.
Nodes now report, for each run, one task that has run for over 2 s. A short task that hangs is the common case and the harder one, because its
worker took it from the board without telling the agent. Timing each such task would put a clock on the hottest path.
The agent instead looks at each row twice a second, when it reports, and counts a task's age from the first look.

The task is named and never killed. Nothing tells a hang from a minimisation that needs an hour, and a pure task that hangs would hang again.

## A slow node that was not

With near-empty steps on two cores, tasks got about a third of their cores' time, and every verdict said `slow nodes`. The measurement
was right: the node's own agent and vault share the core, and a task of 100 µs that is preempted once looks very slow. The inference was wrong,
since those tasks were 3% of the cores' time. A node is now blamed only for the core-seconds that it is [seen to cost](idle-time.md).

## What the dashboard thins out

Beyond 400 steps, or 2,000 numbers of a list, plots draw the lowest and the highest value of each stretch, so no spike or NaN is lost. A cluster's dashboard reads at most 2 GiB of a run's earlier results, from evenly spread steps, and says so. An [output folder's](../docs/reference/output.md) has no such limit.
Core ownership and the results' delays show at most 400 evenly spaced steps. On a cluster, they go back at most 2,000 steps before the page was opened, and not beyond a change of leader.
