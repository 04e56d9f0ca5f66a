# Results lie beside their snapshot

## The problem

Two promises failed in 0.9.1, both on real processes.

- **P1.** Both keepers died just after they had stored result n. The leader published it, and the other nodes deleted snapshot n, every piece of which was alive. The keepers are chosen at the submission and stay, so they need not share any piece.
- **P2.** Only one keeper heard that result n was published, and served it. It went off, and the ledger was restored. The new leader could not tell that from a failover with a dead machine, and computed the result again.

## Where a new result goes

| Option | Outcome |
|---|---|
| Another acknowledgement before the snapshot goes | The keepers can die just after giving it. |
| Keep snapshots until their results are on their homes | 32 snapshots on the disks, where there are 4 now. |
| Make the keepers follow a pair of holders | No extra copy. But each change of keepers moves the program, has every home check its share from step 0, and still needs a rule for the steps under way. Not built. |
| Name one pair in each layout | Fewer extra copies than the next, for a new field and a rule for choosing. Not built. |
| **The keepers, and the two holders of the step's partition 0** | Chosen. It follows from the layout, which is final before the step begins. The owner of partition 0 makes the result, so one of those copies is local. |

The two holders are listed among the run's `archives`, so readers, new keepers and drains find their copies as they find a former keeper's, and they delete them on the homes' word.
In the usual layout they *are* the keepers, and nothing is added.

A first version stopped there. But a snapshot can outlive its holders: the last one stays through a long step or a pause, and moves when a holder dies.
So a vault sends the last result ahead of partition 0's carried state, and a holder that lacks it fetches it. We tied it to the carried state and not to the piece, since a restored piece can have a third copy from before its result was made.

## Which results a recovery keeps

| Option | Outcome |
|---|---|
| Serve a result only once both keepers have synced the record that publishes it | Every result waits for a second fsync and a message. A keeper must also remember the other's word through a restart, or a finished run cannot be read with one keeper off, so that takes another commit. Keepers change while a run goes on, so a backup may name others. Not built. |
| Commit the result's hash first, and publish it once the keepers have that record | Two commits and a round trip inside the lag limit's loop. Not built. |
| **A new leader takes every stored result that no witness rules out for one that was seen** | Chosen. Nothing is added to a step. |

This is how a new leader of Paxos treats a value that may have been chosen. It works because of the first rule: every recovery hears from a holder of each piece, and so from a node that had to store any result before it could be published.
It had been tried once without that, and given up. The search for a lost ledger's results was already there, so an inherited record now takes the same path.

The doubt is in the record (`unheard`) from a leader's first write on, so a cancel or another failover cannot drop it, and `steer` skips its steps. It ends once every node that may know more has been heard as the process that it was, after three more results, or with a search.

**The price.** If a node goes within three steps of a change of leader, a result may be published that has one copy, since the node that had the other cannot be asked. The run then keeps its way back. If that copy is lost too before the keepers have it, which takes about a second, the result is computed again, and a random program stops and says so.

A power cut can leave a result without the carried state after it, and no witness. To pledge that result would stop a random program after an ordinary power cut. So for that one question, disks that show no sign of a loss are believed.

## What the invariants found

`tests/simulation/result_rules.py` has them. Three further faults showed, all in the way back from results that a recovery has published:

- It was dropped once the *pieces* had two copies, although the results might not.
- The loss of such a result alone did not take it. Only a lost piece did.
- It forgot the saved steps after those results, which were then simulated again.

We had guessed that a node could fetch the last result like a reader. But the source may not have the record that publishes it yet, and then gave only the carried state. Nodes now get any result that they name.

## Cost

Where the keepers hold partition 0, a step sends and writes what it did before. Otherwise a result has up to four copies, which are written at the same time, until it is on its homes.

| Median latency of a result | 0.9.1 | Now |
|---|---|---|
| Simulated, the keepers hold partition 0 | 108 ms | 108 ms |
| Simulated, four copies | 109 ms | 103 ms |
| Four nodes on four CPUs, four copies of 2.3 MB | 94, 87 and 106 ms | 103, 96 and 85 ms |
| The same with 100 bytes | 58, 89 and 322 ms | 87, 216 and 353 ms |

The real runs alternated, and count from the analysis task's end to the reader. The nodes shared one disk, on a machine with a load of about 70 that rose during the last row. That row's three pairs are all slower now, but its noise is larger than the difference, so it needs repeating on a quiet machine.
