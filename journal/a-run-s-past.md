# Analysing a run's past

## The problem

A researcher wanted a new measurement and a new movie of earlier steps. `render` takes one step, on one core. What worked was 30 exports, `cat` and `app = "dump"`.
A dump travelled with its run, so it was copied into the bundle, to two keepers and to every node, and was refused above 4 GiB. And a run without `keep_every` had no past.

## The design

**The past is the input of an ordinary run.** A step's "simulation" reads one snapshot, each partition its own piece, and the run's own analysis follows.
So it resumes, grows, has an output folder and a movie, and runs on a cluster, with no second way to do any of that.

| Question | Options | Chosen |
|---|---|---|
| What runs it? | *`render` in a pool of processes, a snapshot each.* It starts sooner, but cannot follow atoms from step to step, and needs a whole system's memory for each core. | A run, on the first run's grid. The same table then gives the same bytes, which a test checks for frames, dumps, `msd` and strain. |
| How do nodes get the files? | *As inputs:* four copies, and 4 GiB. *By size and time:* a copied folder would not resume, and a growing dump would fail. | They read them in place. Each share of a frame has a checksum, taken at submission on all cores. A snapshot has its own. |
| What may a resume change? | Inputs may not change, and an identity has no room for a list. | The identity has the number of frames and one hash of their checksums. The program checks that this is still how its series begins. |
| Which step does `frame_every` see? | The new run's, or the first run's. | The first run's, so that its run file means the same. |

Each node used to search the whole dump for its frames, and parse the first one twice. That is now done once, where the run is submitted.

A live script follows its atoms through `delete_atoms` and `reset_atoms`, with pairs of ids that lie in one step's snapshot. That step may not be kept.
So its history now counts such commands, and between snapshots whose counts differ, nothing follows atoms. It counts additions too, since a new atom may get a used id, and a snapshot of an earlier release, which has no counts, is never followed.
At first both gave a wrong `msd` in silence. Additions that reuse no id count as well, which a highest id in the history could avoid.

## Steering `keep_every`

Steering is an order, and applies only to steps that no node can have begun. So what a step keeps is still a function of the record, and no recovery changed.
One thing did: results come from a vault, and can outrun the status that has the change. A folder would then have lacked a snapshot in silence.
Its lines now wait for a status that is at most four steps older, which delays only steps of under 50 ms, by at most 0.2 s.

## Beside OVITO

`python -m benchmarks.render.past --cells 40`: 256,000 atoms of hot copper on two cores of a busy machine. Each frame gets structures, g(r) and clusters, and the last frame's counts must agree.
These are seconds for whole commands. OVITO 3.18 reads the same binary dumps, as two processes, which was faster than one with two threads.

| | Snapshots | Dumps | OVITO | OVITO's time over ours |
|---|---|---|---|---|
| 24 frames | 14.6 | 12.8 | 22.5 | 1.5, 1.8 |
| 64 frames | 22.1 | 25.7 | 62.5 | 2.8, 2.4 |
| 64 frames, again | 30.2 | 26.8 | 86.9 | 2.9, 3.2 |
| 64 frames, a third time | 21.1 | 24.0 | 61.5 | 2.9, 2.6 |
| 2 frames, each with a picture of 1,024 pixels square | 10.1 | 5.5 | 25.9 | 2.6, 4.7 |
| The same again | 5.8 | 7.2 | 31.0 | 5.3, 4.3 |

The pictures are each program's default, Tachyon's for OVITO, and are not alike. Starting and ending the local cluster takes about 4 s, so a short series misses the goal of 2. Many cores and text dumps have not been timed.
