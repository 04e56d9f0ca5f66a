# Two copies never share a rack

## The problem

Partners were consecutive owners, so n1 held n2's copies. Four neighbours of 16 that died together ended a run for good. With the real placement code for 512 hosts, every rack held both copies of some piece.
Each run also balanced its copies by itself, so the first node held pieces of 9 of 16 one-node runs.

## Options

| Option | Outcome |
|---|---|
| A random partner in another rack | Not built. N distinct pairs instead of N/2, and other ones for each run, so with 40 runs most double failures cost some run its data. |
| Couple a run's owner i with its owner i + k/2 | Not built. A run that lies within one rack keeps both copies there, and the queue hands out neighbours. |
| Couple across the machines that are up | Not built. One loss shifts the row, and half of all second copies move in the recovery. |
| **Couple across all known machines, down ones too** | Chosen. One table serves all runs, so small runs spread evenly without knowing of each other. |

The row is sorted by rack and name, and a machine's mate is half the row away. That is another rack whenever no rack has more than half of the machines. A machine whose mate is down, or in its own rack, borrows one of the least burdened.
A running run goes back to the mates with its next layout, which costs nothing, since that layout's steps have no copies yet. Lasting copies stay where they are while their two nodes are apart, or each new host would move every result.
Where racks have no names, machines are apart if a quarter of the row lies between them.

The chance that a failure takes both copies of some piece, on 512 hosts without named racks:

| Lost together | Before | Before, after 200 replacements | Now | Now, after 200 |
|---|---|---|---|---|
| A rack of 4, 8 or 16 | 100% | 96 to 100% | 0 | 0 |
| 2 at random | 0.2% | 0.2% | 0.2% | 0.2% |
| 8 at random | 5 to 6% | 8% | 6% | 5 to 6% |
| 16 at random | 21 to 22% | 31 to 32% | 22 to 23% | 21 to 22% |

## What it costs

- A run on k of many nodes now depends on 2k + 1 machines instead of k, so it recovers about twice as often.
- Every second copy crosses the switches above the racks.
- Unequal racks burden the smaller ones. One machine takes the copies of at most four, since the first machine to return of a dead rack would otherwise get everybody's.
  A cluster file whose largest rack needs more is refused. A Slurm allocation of that shape is treated as having no racks.

## Wrong guesses

- We expected homes to find their couples again by the old rule, that a seat moves to any node with two fewer. After 300 overlapping replacements on about 100 machines they formed 65 to 67 distinct pairs, for 47 to 50 couples.
  A seat now goes to the other seat's mate first, and to a stranger only if that has no seat, or three fewer. That stays within a quarter above the couples.
- Keeping an old partner whenever it was in another rack piled four owners onto one node. It now stays only if it is not due to get another owner's copies.
- An arbiter had to be a quarter of the row from both holders. Often only one machine is, and when that was down the run had no arbiter. It now gets the farthest one.

## Control hosts

New clusters get three that are a third of the row apart. An existing cluster keeps its own and is told of better ones, because every user's access file names them, and a new host would otherwise move them.

## The leader's rack

Far partners made a new wait. A run within one rack has no whole pair left when that rack dies, or its partners' rack, so a new leader could not rule out that its ledger was a backup.
We first meant to count racks where the quorums count machines. That needs the racks in every record, and is unsafe when they are renamed.
The rule now names no rack: an attempt begins only with the arbiter or a whole pair, so the arbiter and one holder of every piece can rule one out. Placement merely puts the arbiter in a third rack.
The price is a wait when the arbiter and a holder of every piece go at once, as they can with only two racks. A second arbiter, the mate of the first, would end that. It was not built.

`test_quorum_model.py` tries every set of voters. It found a gap in the older rule too: during a move, a whole pair of the old layout vouched although an attempt could have begun from the new one. Each layout must now be ruled out.

On 12 hosts of real processes with etcd and steps of 3 s, the longest gap between results was 8.6 s when the leader's three hosts died, 8.4 s when they were cut off, and 7.3 s for a run on three nodes. Each is one run.
