# Only a witness proves that something never happened

## The problem

The promise that a saved step survives had two exceptions that no operator had asked for. [Recovery](recovery.md) tells how each arose.

- Four restarted disks that lacked a piece were taken as proof that its step was unsaved. Five bad disks and a silent machine then lost a step.
- A restored ledger that looked like one dead machine was believed. We had argued that no rule on the answers could close this.

Directed tests found two more. A lone machine published a step that had never been on two, and a reader saw it replaced when that disk was lost.
And a `drain` for maintenance gave up saved steps without a word, if the node happened to be rebooting.

## One rule

A restarted node's "I do not have it" now proves nothing, about a piece or about a later attempt. That deleted both rules of two pairs, and the guess about one dead machine.

The argument that the backup could not be told from a dead machine was right, and it pointed the wrong way. The answers cannot differ, so the *history* behind them has to be impossible.
An attempt now begins only with word from two of the run's machines. A new leader that hears witnesses on all of them but one has therefore heard one that would know.

| Option for a run whose pairs all share one machine | Outcome |
|---|---|
| Wait whenever that machine dies with the leader | On three hosts, a script with one partition would need an operator after two of three such deaths. |
| Pair three machines in a ring | Helps only runs on three machines, and makes every double failure among them fatal. |
| Let a standby vouch that it has watched the ledger | Rests on a timeout, and says nothing after a stop. |
| **Two of at least three voters, with an arbiter for a run on two machines** | Chosen. It alone was built. |

The arbiter is part of a layout, because a layout takes effect only after the old holders have heard of it. A list of voters that a leader could change alone would not overlap with a backup's.
The prices are that the arbiter's death costs a recovery, and that a run which loses all but one of three machines at once no longer publishes its last three results meanwhile.

## A result is its own witness

An audit on real processes wiped a disk and restored the ledger. Two results were then published although their snapshots had never been shown to have two copies.
The analysis runs ahead of the saving, so keepers held results of unsaved steps. After a lost ledger, a recovery must publish a stored result that a reader may have seen,
and must not publish one whose step was never saved. With a wiped disk, both look the same.

| Option | Outcome |
|---|---|
| Pledge such results, and publish them once their snapshots have two copies again | Not built. It needs a new state in the record, and cannot decide a step whose snapshot is gone. |
| Store a result only once the record says that its step is saved | Built first, in four lines. With no leader, no result is stored, so six tests lost a step whose result used to stand in for its snapshot. It also adds a commit to every step. |
| **An owner adds a piece's digest to the result only once that piece is on both holders** | Chosen. Every result already needs every digest, so no message is added, no leader is needed, and the recovery is unchanged. |

The program's own analysis tasks do not wait, unless they read the state that the step before carries. But the result's fsync now follows the second copies, where it used to overlap them.
That shows only when a step is shorter than a write: in the simulation, with writes of 0.3 s and 0.16 s of work, a step takes 0.57 s instead of 0.35 s.
The simulation now checks, whenever a result reaches a disk, that its snapshot has been on two machines.

## What a power cut costs

After a power cut there is no witness. These are simulated cuts at random moments after which one machine stays off, and how many needed an operator:

| Machines | Restarted nodes may rule out a later attempt | Only witnesses may |
|---|---|---|
| 2 | 20 of 40 | 20 of 20 |
| 3 | 8 of 40 | 20 of 20 |
| 4 | 1 of 40 | 20 of 20 |
| 16 | 2 of 40 | 20 of 20 |
| 64 | 0 of 20 | 20 of 20 |

The first column is the present code with `freshness.may_know_more` returning nothing. So the wait is nearly all for a later attempt, and seldom for a piece.
That design loses a step if the ledger is restored, the disks that knew better are put back too, and the silent machine has the only copies.
We chose the second column, because a wait costs one command from an operator who has just restored the power, and a lost step cannot be mended.

Seed 900017 seemed to wait without cause: a leader was elected, one holder had restarted, and the arbiter, which holds no copies, was destroyed. The wait is right.
The same answers come from a history in which the arbiter had become that holder's partner and has the only copies of later steps. `test_witnesses.py` tells both stories.
The simulation had allowed a wait only for a dead *partner*, and now allows one wherever the faults leave no pair of witnesses.

Seed 1000533 did wait without cause. A run that had not started yet waited for a node that it had once chosen, and the node came back drained and with an empty disk. No record named it any more,
so nobody asked it. Until a run has a layout, its record now names every node that it has chosen.

Seed 1010314 waited for a machine that had died with the leader, although two others were up and had never restarted. The run had been down to two machines, and the layout with the third was committed but four steps from taking effect.
Until then either of the two could go on alone, so neither could vouch for the other. A third machine now votes from the commit of its layout on.

## A clean stop

No protocol can tell a clean stop from a whole cluster that was put back to that stop, since any token that the stop leaves is put back with it.
So a run at rest believes restarted nodes, and the manual calls such a restore an order to go back.

Pausing every run would have needed no new code, but takes up to four steps, and someone must resume them. The stop is instead one recovery that withholds the credit for second copies.
The record says so, and a standby that takes over in the middle of the stop leaves it alone. Otherwise the hosts that go first would start recoveries, and the run would not be at rest when the last one goes.

## A run that recovers for ever

A task with 60,000 outputs held the board's lock for over a second, so the agent took its worker for lost, in every attempt. Any cause that repeats did the same, with no error.

One small limit for all causes would end healthy runs: with steps of 15 s, a burst of faults leaves no step finished for minutes, and the run must go on after it.
So a cause inside the run ends it after 5 repeats and 2 minutes, and any other after 30 recoveries and 15 minutes. The status shows the count from the third on.

## The search at 65,536 partitions

The search took 2 s on 512 nodes, as long as the leader's lease. Bit sets for every rule would have been a rewrite of the code that is hardest to get right.
Partitions with the same holders and the same copies share their fate, so the unchanged search now looks at one of each such group. A property test compares it with the search of all.

We had guessed that the search was all of it. With a real controller and TLS, other turns were nearly as long:

| Turn, in seconds of CPU | With groups alone | Now |
|---|---|---|
| The search | 0.24 | 0.06: nodes send the sum of their digests, and sources are filled in by group |
| The new layout, after the loss of 1 node and of 100 | 0.16 and 0.40 | 0.08 and 0.13: the search for neighbours is bounded, and the geometry is built earlier |
| Sending the plan to every node | 0.15 | 0.02 at a time |
