# A disk's error means unknown

## The problem

Seven finds had one cause. A vault had two answers, "here it is" and "I have none", and gave the second whenever its disk did not let it give the first. Drains, repairs, recoveries and readers all believed it.
The simulated disk could only fail writes, so no seed had met any of this.

## The third answer

| Option | Outcome |
|---|---|
| End the link on an error, so that the node counts as silent | A pass asks no node again that has failed. One bad sector would withhold all other copies of that disk. The leader would also blame the link. |
| Fail the whole inventory on an error | After a power cut, one bad sector would make the run wait for an operator, although the partner has that piece. Chosen only for seals, which have no partner. |
| **Say "unsure" for that copy, and go on** | Chosen. An inventory names the steps that it could not read, and the node repeats it after 0.5 s, and then less often. |

SQLite turns a read's `EIO` into "malformed", so a passing error sets a sound database aside. That is harmless as long as its rows are still served. Where a search of such a file meets an error, one plain read of the file tells whose fault it is.
We first took `SQLITE_READONLY` for the disk's fault too. The test that flips each bit of a database's head showed that rot gives it as well.

## Where copies go if their heir is full

Leaving every full node out of the run's choices was the least code. But when all disks fill evenly, each refusal would push all of a node's seats onto the rest, down to the last two machines.
Choosing the node with the most free space moves copies in circles, since a node that lets go has room again. So a seat moves only to more free space than the full node has free and holds of the run together. That figure only rises.

## The wait after a recovery

The manual promises that a lost node's copies are made again before a new step is saved. Waiting whenever any home is filling would also stop a run whenever a node returns, and break P5 for large files.
So the plan names the stores that a fault took, and the wait ends early if those are back. At first only the same processes counted, and an independent test showed that a node which restarts during a cut then missed P5. One that still has the run's record now counts too, although its disk could have been put back. It also ends once a search has failed twice, or a cut between two vaults would stop the run for good.
Our first version waited for ever if the run was stopped meanwhile, since homes that have everything stop reporting it. A seed of `--writing` found that.

A bad sector under one of a node's two files of seals makes a run wait after a power cut. Writing each seal to both files would end that, for a further fsync in each step. It is not done yet.

## Costs

From a home's death to the first new result, in the simulation, on four nodes with small files. Four seeds each:

| A step takes | Before | With the wait |
|---|---|---|
| 20 ms | 2.7 to 2.9 s | 3.4 to 3.5 s |
| 1.5 s | 4.6 to 4.8 s | 4.6 to 5.0 s |

The next step is simulated meanwhile. With large files the wait is as long as their copying: a terabyte on the lost node takes 17 minutes at 1 GB/s. A power cut and a local resume wait for one report too.
