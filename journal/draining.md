# What a drain waits for

A drain used to wait until each run was whole without the node. A run that has lost both copies of something never is, so after two disks
were lost together, every later drain of that run's nodes hung, and printed nothing. On five real nodes, three of three drains were still
waiting after 30 s. The question was wrong: a drain needs only that what *this node* holds is on two other machines. Those drains now take about 10 s.

## Snapshots of a run that cannot be mended

| Option | Outcome |
|---|---|
| Let the node go, as the run cannot resume anyway | It can if a disk comes back, and a silent pair usually does. Not built. |
| Give the run a new layout, as a mending does | The old layout says whom a later search must wait for, and who is a witness. New holders would deny steps that they were never sent. Not built. |
| **Keep the layout, copy the node's pieces to the keepers, and list those as `heirs`** | Chosen. Heirs count as holders, so they can be drained in turn, under any leader. |

A piece beyond the last saved step that has one copy is not copied, because a second copy passes for proof that its step was saved.
If the run waits for silent nodes, such a piece holds the drain, which names them.

## Results and kept snapshots

Homes and keepers report the step up to which they lack nothing, so one lost result hides all that they fetched after it.
The draining node could ask them to vouch for its copies, but keepers do not vouch, and a former keeper would have to report on every stopped run.
Instead, only a vault that lacks something reports more: that it has asked every source, and which of them did not answer. A node that
did answer has nothing left to give. A pass counts only if all that came was stored, and only when it was repeated, since a source's record may trail.

## A former keeper of a running run

It waited until the keepers' reports were within 3 steps of the record. With steps of milliseconds that held only by luck.
The homes' filling already covers all that it was sent, so the comparison is gone once a run has homes.

Filling reaches 4 steps beyond the published one, so a run that stood still held the drain too. To wait only for the published steps would be wrong:
a result can be stored on the old keepers and published later, and both may be switched off by then. The bound comes from the meters instead. A node that
has the new record, and has not simulated a step, has sent that step's result to nobody. A run whose *analysis* stands still within those 4 steps still holds the drain, which says so.

## A recovery that waits for silent nodes

Such a run held every drain of its nodes until the silent ones returned, although cancelling it let the drain end. It now gets the care of a queued run for as long as one of its nodes is being drained.
Copying only the snapshots was the first try, and would have helped for some 16 steps: after that nearly every node is a home of results too.
Once copies have moved, the inventories are out of date, so any news begins another generation. Otherwise a search could miss the heirs, and call a piece lost.
A record that a lost ledger has left behind is not touched, since its keepers must first say what they served. After a power cut the drain still waits, because the run needs that node's answer.

## Hosts that leave the cluster file

`cluster stop FILE` also stops hosts that only the file knows, and fails if a node is running that neither it nor the state folder knows. A host that was taken out of the file is not stopped twice.
If the state folder is a copy, or all data folders have changed, a start forgets such hosts, and until then `stop FILE --erase` is refused. A data folder never goes back to former keys.
