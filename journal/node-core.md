# A node's core: events, writers and stories

A review found four modules that steered a ready queue by writing its fields, sixteen event methods whose calls could not be logged, one checked invariant,
and branches for virtual cores all through the pool that real runs use.

## What changed

- The shell passes each event as a dataclass to `Node.handle`. Twelve seeds gave the same histories before and after.
- Policies return values. `Attempt` alone applies them to its queues, and other fields change only through their own object's methods. A plain record, such as a row, belongs to the object that made it.
- Each part has a `validate`. The simulation calls them on every tick, and 260 seeds broke none.
- Virtual cores have two subclasses of the pool. The worker still knows whether a timer serves its sleep.

## How a stuck step tells its story

| Option | Verdict |
|---|---|
| Keep the last events themselves, as Dask does | Not built. An event holds its blocks, so the log would keep snapshots in the arena. With thousands of partitions, any bounded log is also full of one step's last writes. |
| Log every event, and replay the log | Not built. Workers and links change the board without any event, so a replay would not reach the same state. |
| Count like lines for each unpublished step | Chosen. "Asked 16 times, managed 15 times" shows what is missing, whatever the number of partitions. |

The story has copies, moves, dead workers and broken links. Single tasks are not in it: the board says which of them waits for which block.

The first version forgot how long the last step had taken once it had told a story, and so called every step of a minute stuck.
