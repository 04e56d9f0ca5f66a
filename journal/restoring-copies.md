# One loop restores copies

**Problem.** Five mechanisms moved stored copies, and each began with an event: a recovery's request to a source (`Want`), the leader's mending of a stopped run,
the salvage from a draining node, a keeper's fetcher, and a home's spreader. Three losses on real nodes fell between them:

- A queued run from a checkpoint has no layout, so nothing counted its keepers as holders. Two clean drains removed both copies of its snapshot.
- The leader remembered which processes it trusted, and began that memory from the record's list of members. That list is also refreshed for its addresses.
  So a failover, or a resume that was cancelled, made an emptied disk look trusted, and the run stayed on one copy.
- While a run waited for one silent pair, an emptied disk of another pair was not filled again.

The seeded simulation found none of them, because its users resumed every run at once, and each resume makes the copies again.

## Options

| Design | Outcome |
|---|---|
| Store the leader's trust in the record | Mends the second loss only. The record's `restarts` already held that fact, and it now decides when a stopped run is searched. |
| Let the leader compare inventories with the record, and order each copy | Needs a leader, a new generation and a search that ends. It was the old way, and the third loss is its limit. |
| **Let each vault compare its disk with its record, and fetch the difference** | Chosen. It does not matter how a copy went missing. The leader only chooses holders, and hears from those that lack something. |

`protocol/replicas.py` and `protocol/homes.py` say who should hold what, and `vault/transfer/repair.py` is the loop. It replaced the spreader, the fetcher's healing and the mending's orders.
An adopted step is the one delicate case, since its second copy saves it. It is fetched in step order, under the generation that adopted it, and never while a search is open.

Two pushes remain. Neither was built as a fetch, so these are reasons and not measurements:

- `Want` serves a run that has just recovered. Every node waits for those copies, and the sender has several lanes and reports a dead link after 4 s.
  It takes about 45 lines. The loop has one thread and reports a dead link after two passes, and would need about 25 lines to know a running run's copies and to blame a link for one.
- A salvage moves steps that are on two disks and in no record, which no rule over the record can ask for.

## What the seeds showed

`--resting` stops a run, queues another from a checkpoint, and judges the disks after each burst of faults and at the moment when a drain ends. Of its first 200 seeds, four failed.
Two were the harness's error about two nodes on one machine. In one, a queued run had lost its program with both keepers, and held every later drain of a former keeper.
In the other, the last copy of a piece lay on a node that no layout named any more, so a holder now asks every member last.

An older test caught a wrong guess. When a holder could not reach its source, the leader set the source aside, and with it the only copy. It now sets the holder aside.
The first version also kept a thread for each run that lacked something. A thread now lasts for one pass.

## A disk that hangs

An fsync that never ends gives no error, and the node goes on reporting, so the run and every drain stood still for good.

| Who notices | Why not |
|---|---|
| The vault's own timer | It touches the disk too, and the whole process may be stuck. |
| The agent times its own requests | A node that only takes second copies has none under way, and a long queue on a slow disk looks the same. |
| **The agent times a small check every 2 s, which also waits for the writes that began before it** | Chosen. A disk that nothing uses is not checked. |

The limit is 15 s. With a fixed limit, a disk whose every fsync takes longer would be set aside at every step. So a check that ends late raises the limit
to three times its own length, by at most a factor of three at once, for an hour. In the simulation, five stalls of 25 s cost one recovery.
