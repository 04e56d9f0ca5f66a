# A result is sealed on every disk of its step

## The problem

The ledger was restored, and the two disks that had a result were emptied or put back. The other nodes had not heard that it was published. A random program then replaced it, although a reader had seen it.

The result and the carried state after it are written at the same time, on many disks. So a power cut leaves any subset of them, and no missing copy proved a loss.
We had taken that for the end of the matter, since to stop there would stop sound runs. But the other nodes *could* have known.
With random restores that spare one holder's disk, 28 of 100 seeds replaced a result in 0.9.2.

## The options

| Option | Outcome |
|---|---|
| Stop whenever both keepers have restarted under a new leader | It stops sound runs after a power cut, exact ones too. |
| Serve a result only once every node has the record that publishes it | A second commit, and a message from every node to the leader, in each step. Not built. |
| Store the carried state only after the result, or the other way round | Each order exposes the loss of one of the two, and hides the other's. |
| Both orders, and then a mark | Three fsyncs in a row. Not built. |
| **Write both at once as before, and then a mark on every holder** | Chosen. One further fsync and three trips through the tree that vouches for the step. The leader hears nothing more than before. |

The mark, or *seal*, is the result's receipt. The leader gets that receipt only once every holder of the step has it on its disk. Two rules follow:

- **One seal shows a loss.** It exists only once the result and all its state had their copies. A new leader that finds it waits for silent nodes that may have those, or else pledges its hash. An exact program then goes on, and a random one stops and says so.
- **One witness without it shows that nobody saw the result.** Before, a failover and a death made a recovery publish results with one copy, in case the ledger was a backup. Now that takes a restart of every holder that answers.
  Such a result is now [copied first](copy-first.md).

That holds after `drain --give-up` too, which used to let such a result be replaced without a stop.
None of 400 seeds replaces a result now (`restored_but_for_one_disk` in `tests/simulation/test_kept_results.py`).
A run of an earlier release has no seals. Its nodes have all restarted for the upgrade, so the lack of one proves nothing.

## What is left cannot be mended

A result is still computed again if the ledger is put back, and so is every disk of its step's holders that is heard and not emptied. Take a moment t before the result was stored, and two histories:

1. The power fails at t. Some disks, perhaps none, die with it.
2. The run goes on, and a reader sees the result. Then the same disks die, and the ledger and the others are put back to t.

Every process then starts from the same bytes, so all act alike. P1 demands that the first run goes on by itself, and so the second does. Whatever else we wrote would lie on those disks too.
Only the reader can tell, and it refuses the new result.

## Cost

Milliseconds for each step in the simulation, whose fsyncs take several:

| A step's work | Nodes | 0.9.2 | With seals |
|---|---|---|---|
| 3 s | 2 | 3,085 | 3,038 |
| 3 s | 8 | 3,132 | 3,151 |
| 50 ms | 2 | 56 | 56 |
| 50 ms | 8 | 57 | 62 |
| 2 ms | 2 | 36 | 40 |
| 2 ms | 8 | 41 | 53 |

The simulation runs up to four steps ahead of the results, so only steps that are shorter than a few fsyncs wait for the seal.

## A former holder's piece

A recovery copies a saved step to new holders, and the result then goes only to those and the keepers. When all four lost their disks, the result was gone, while an old holder's leftover piece completed the snapshot.
Any node with partition 0's piece of the last step now fetches its result.

A machine that is off from before the result is made until those disks are lost cannot be sent it. If it has the whole snapshot and the carried state before it, the result is [made again](copy-first.md#making-a-lost-result-again).
