# Large files stay with their writers

## The problem

Every byte that a step published went through partition 0: a reduction brought it there, one task packed it into the result, and up to four nodes stored that result.
So a result was limited to 512 MiB. `md` refused a dump of more than 2.7 million atoms. A script's files were cut into slices of 256 MiB, the rest waited in a backlog that the
analysis carried from step to step, and the rehearsal had to guess how many further steps that would take. The lab's job has 19 million atoms.

## The rule

**A partition's analysis may store bytes. They go to two homes, and the result only names them. No result is stored before all that it names has two copies.**

`step.store` gives a small `Stored` for some bytes. Programs reduce and join those as they did the bytes. A partition's stored bytes of one step are its *written copy*, a fourth kind of copy
beside pieces, carried state and results. It has the generation of the result that names it, so it is published, dropped and made again with that result, and needs no rule of its own in a recovery.
The nodes' vouching already held each result back until all owners had spoken. An owner now speaks only once its written copies are on their homes.

## Options

| Question | Tried or considered | Chosen |
|---|---|---|
| Who writes? | The first design took the files from the simulation's piece. But `md` formats its dumps in the analysis, so that needed a second way. | The analysis. A script's rank has its files in its piece already, and its partition's analysis stores them. |
| How does a home know its share? | *An empty copy from every partition in every step:* two rows for each partition and step, for good. At 4,096 partitions that is about 1 MB a step, also between dumps. *The result as an index:* each home would read every result after each restart, frames and all. | The record lists the steps that have written copies, as arithmetic progressions, and in such a step every partition has one. A steady rhythm takes one entry. After 64 entries every later step has them, so the record is bounded. |
| What of a log of 2 KB? | Storing it costs every partition two fsyncs, and the client a request to a home. | One sum over the partitions decides. Up to 1 MiB stays in the result, which then has the very bytes that it had before. So results that are computed again still match those of earlier releases. |
| When does a run get homes? | *To the keepers until then:* if both keepers are drained before that step is published, nothing waits for those copies. *A flag of the program:* built, and dropped, since a user's program with the toolkit's analysis would have lacked it. *Always:* every run would recover when a home outside its crew dies. | The node asks, and waits one commit, once in a run's life. From then on the rules of kept pieces hold. |
| Which homes? | By partition alone, as for kept pieces, one pair gets all that a script's rank 0 writes. | The pairs take turns, every 16 steps. It costs a second transfer, since the writer is then seldom a home. |

A spread script's dumps are sorted by id, which partition 0 used to do alone. The ids are now cut into ranges of at least 100,000, and the lines are dealt out in rounds of at most 32 messages for each partition.
Each range of a `.gz` is compressed by itself. They form one member, whose checksum is combined from theirs, since OVITO reads only the first member.

A result has a checksum for each extent, and none for a whole file. So the client writes the extents of eight pairs at once, in any order, and so could the homes on a shared file system.

## Figures

Twelve partitions make 24 MiB each in each of three steps, on three nodes of one machine. All shared three CPUs with other work, so only the client's CPU time and memory are firm. Three alternating runs of each:

| | Reduced to partition 0 | Stored |
|---|---|---|
| The run | 9.0 to 16.0 s | 3.5 to 4.4 s |
| `fetch` of the 864 MiB | 5.2 to 9.1 s | 2.3 to 3.7 s |
| The client's CPU time, with the timeline's plot | 5.7 to 7.1 s | 2.3 to 2.7 s |
| The client's memory | 1,252 MiB | 116 MiB |

`md` with 4 million atoms, which was refused, dumps 520 MB in every step. A run of the simulation that writes nothing tells the same story as before, line for line (two seeds compared).

## What failed

The list of written steps first kept a stale stride after a way back had cut it. The sets of steps were the same, but the records were not, and a test of replaying results showed it.
A rank's count of its unpublished bytes looked dead once the backlog had gone. Its `Allreduce` is also where ranks hear of another's error before they save, so that stays.
