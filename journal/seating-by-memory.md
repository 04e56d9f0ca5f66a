# Seating runs by memory

## The problem

The queue knew only the snapshots that a program states, and only as a sum over the cluster.

- A run with 400 MB of scratch blocks was resumed on a node of 300 MB, and failed while two large nodes idled.
- A run that used 80% of a node failed when another joined it there.
- Two runs could overbook a shared node, although the cluster held both.
- No run was ever traded onto a node with less memory, so where large nodes have more of it, the first comer kept them.
- A run got more nodes than its `nodes_max`.

## Three figures, for three purposes

| Figure | Known | Used for |
|---|---|---|
| Stated snapshots | Before the start | A hard limit. Runs that overbook a node get more nodes, and failing that the later one stays queued. |
| The peak on one node, of blocks and of the processes' own memory | After 6 s and a step. The record keeps it, for a resume and for the next leader. | A preference among nodes, and leave to move to one with twice that much. |
| What a task was refused | After a node has tried all its ways to need less | The run gets nodes of that size to itself. It fails only if it had one, or if there is none. |

## Options

| Option | Outcome |
|---|---|
| The peak as a hard limit | Flow control and the memo fill whatever is free, and forked pages count in each worker, so the sum of peaks would evict healthy runs. Not built. |
| Sample the arena at the agent's tick | The scratch block above lives for less than a tick. The allocator keeps the peak instead, for one comparison. |
| Book the refused bytes, and go on sharing | The neighbour's use is only a guess, so the run could be refused again and again. Not built. |
| Double the nodes of a run that is refused again | A leak would then wait for the whole cluster instead of failing. Not built. So a run can still fail if its fair share of the nodes is too small, and it states no `snapshot_bytes`. |

A node that is reserved lends no cores, which is the cost. A resume forgets the refusal, since it may bring another program.
A run that its `nodes_max` cannot hold is now refused at once. One that 0.7.0 began needs a checkpoint and a new submission.

The tests are in `tests/sharing/test_memory_seats.py`. The first one on real processes failed on crowded CPUs for a good reason: the large run had been measured by then, and the newcomer was seated elsewhere.
It then found a race. The refused run asked the nodes' last reports whether others had left, and a report could predate a neighbour's start. It now asks the records.
