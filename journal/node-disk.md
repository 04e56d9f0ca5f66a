# How a node keeps copies

**Problem.** A step puts anything from sixteen empty copies to 3 GB on a node, up to 100 times a
second, for 100,000 steps. Every acknowledgement needs an fsync. After a power loss, recovery must
tell a write that never finished from a copy that was acknowledged and then damaged: the first
proves that a step was not saved, and the second proves nothing.

## Options

Only the last was built. The others were rejected on paper.

| Design | Why not |
|---|---|
| A file per copy | An fsync per copy: 3,200 a second at the goal, plus the folder's. |
| One log for the node | Needs compaction, and one run's 1.5 GB fsync holds up another's 64 bytes. |
| Data files with a SQLite catalogue | Two fsyncs in a row per batch, and one damaged file loses every run's index. |
| **A reused file per step, kind and generation** | Chosen. |

`RunRecord.is_obsolete` does not look at the partition, so such a file dies all at once and needs
no compaction. Reuse matters: a local write and fsync costs 0.25–0.34 core-s/GB into a reused file
and 0.5–1.7 into a new one, and needs no fsync of the folder.

Three details carry the safety:

- A random salt per use seeds every entry's checksum, so reuse cannot revive an old entry.
- An entry is marked whole only after it has passed the fence. A copy that was fenced on its way
  cannot appear after a restart.
- The head's `sealed` offset is written after each fsync and made durable by a later one. It
  separates damage from torn writes without a second fsync. The price: damage to the newest batch
  reads as a torn write, if the power also failed before the head was written back.

The power-loss test keeps each file as of its last fsync, mixes old and new sectors at random,
and demands every acknowledged copy with no report of damage.

Results go to SQLite instead, since they live for ever and are looked up by step.

## Several files a step

The kernel lets one thread at a time write to a file, and one that is preempted holds up the rest. On tmpfs,
four threads wrote 6.5 GB/s into one reused file at 0.55 core-s/GB, and 20.6 GB/s into four at 0.18. So copies share a
file only up to 32 MiB, and a larger one takes the spare that fits it best. The format already allowed several
segments a step, since a restart never appends to an old one.

## Rot at rest

Copies were checked only when read, so one could rot unnoticed until its twin was lost too. A daily pass now reads
them back, past the page cache. Two ways to mend a stopped run's piece were open: tell the leader, which raises the
generation and has every node read all its copies, or fetch it from the other holder that the record names. The second
needs no new message and no leader, and is how results were mended already. The pass keeps no cursor on disk: it starts
at a random run and step, so frequent restarts starve nothing.

A record does not say whether a bundle that it does not name is past or still to come, because a client uploads
first. So an old bundle also needs an age before it goes. Copies without a record are never judged by the node:
it asks the leader for the record.

## What was wrong at first

- **Headroom in free bytes was not enough.** A later step could take the only spare file, which
  needs no free bytes, and then the oldest step had nowhere to go. A later step now gets a spare
  only while the headroom is intact.
- **Results could take the whole disk**, and so stop every other run. An archive now leaves an
  eighth of its own size free. That alone still failed on a 64 MiB disk: a SQLite checkpoint grew
  the file by 4 MiB at once, past the floor, and another run waited 28 s. The eighth is now
  [capped](bugs/run-waited-for-room-that-it-had.md) at what the other runs need.
- **Three writes per copy** (head, data, mark) held near-empty steps to 60 a second at 21 core-ms
  each. Staging small entries for one write before the fsync, and joining replies, gave about 100
  at 11 core-ms.

## The checks at rest in full

A vault reads back its archives, its bundles, and the snapshots and carried state of runs that are stopped or have stood still for an hour. It reads from the disk itself, at up to 16 MiB/s, and logs and replaces a bad copy.
The first pass is within ten minutes of its start, and each further one after 12 to 24 hours, or at once when any read meets a bad copy.
A bundle's unpacked files are checked whenever its program starts or fails, and before anything that its tasks made is stored. Prepared inputs leave that last check once a step is published.

A bundle that the record does not name is removed when the run next starts, or after a day if it had come in the last ten minutes. A node keeps copies of a run whose record it lacks, and asks the leader for that.

## When the disk fills

A write that does not fit waits, and the node reports a full disk. Less urgent writes must leave more space free, so that the oldest step can still finish. In this table, the *floor* is 1/16 of the file
system, and at most 256 MiB.

| Write | What it must leave free |
|---|---|
| Records; carried state of the oldest unpublished step | Nothing. They may use the ballast. |
| A result | The floor and a step of every other active run, and 8 MiB, but each at most an eighth of the run's archive. It may use the ballast. |
| A kept piece, or a written copy | The floor, and the same for the other runs and the journal |
| Pieces of the oldest unpublished step, rebuilt copies, later carried state, bundles | The floor |
| Pieces of later steps | The floor, and the largest step of every active run |

A run needs room for two steps to make any progress.

## Who is blamed for a full disk

A task or a gang that fails on a full disk only pauses its run, unless the run's own processes wrote over a quarter of the last room, or started when there was none. A disk counts as hung after 15 s, or later if it has been very slow in the last hour.
