# One path for every recovery

The rules of two pairs and of one dead machine that this page arrives at were later replaced: see [Only a witness proves that something never happened](witnesses.md).

## The problem

Nodes die, restart, lose disks and lose links, and a run must also start and resume. Each special
path would meet every other one halfway through, and would seldom be run.

## The design

Everything raises the generation. Nodes fence the old one, throw their attempt away and list their
copies. The leader adopts what is complete, and places the partitions anew. Starting and resuming are
the same path, so every run tests it. The cost is the work on steps that are not saved, and on results
that are not published.

## A broken link leads to a recovery

| Option | For | Against |
|---|---|---|
| Keep every sent block until its step is saved, and ask again | A reset link costs one round trip | Hundreds of halo rounds a step stay in memory, with acknowledgements and a second path to get right |
| **Recover** | A block is freed when its last reader ends | A reset costs the open steps |

Only the second was built. TCP hides cuts of up to 4 s, and after a longer one the node is nearly
always evicted anyway. Links that carried only shipped tasks cost no recovery: owners rerun those.

## A stall is a fault first, and the program's error second

When every holder is idle and no block is on its way, either the program waits for a block that nobody
makes, or the runtime lost one. The leader recovers once, and fails the run, with what waits for what,
only if it stalls at the same step again. A wrong program pays 2 s and one repeated step. A result that
does not match its snapshot is treated alike.

So a false alarm is dangerous when it repeats. Two could: a node that was still loading the program, and
one that waited for a copy on a slow link. Both now count as busy.

## Generations are tied to epochs

A recovery takes `max(generation + 1, the first generation of its epoch)`. A plain counter repeats itself when the ledger is
restored, and then two versions of a piece have one name. Nodes keep their highest epoch, and a leader
that meets a higher one leaps past it, so its generations are new too.

That was not enough, because a leader also *inherits* a generation from the ledger:

- An inherited recovery may have ended already, so the new leader starts another.
- A leader that had to leap ends every generation that it inherits. With a split cluster and a restored ledger, two leaders
  once had one epoch and ran one generation on two plans, and a result was committed with one copy.
- A node whose record is ahead of the inherited one hears nothing more of that generation.
- Records are ordered by `published`, `saved`, `attempt`, `generation`, `revision`. With `generation` before
  `attempt`, a fresh recovery on an old record outranked the attempt that had saved three more steps.
  With `attempt` first, one stale node that ran alone could take back what all others had published.

We first let a run go on from an older record when the ledger was lost *and* every node with the latest
one was silent, trusting clients' hash chains to notice. The audit showed the cost: two nodes that had
been off for a while booted first, republished six steps differently, and their fork won for good.
A rebuilt record is only a lower bound. Waiting for *every* node that it names would be safe, but would let
one destroyed machine stop a 512-node run. Any later recovery has fenced a holder of every piece, so one
pair that answers in full, with nothing newer, rules a later recovery out. With no such pair the run waits,
and only an operator can end the wait.

An epoch first had 1,000 generations, and "the ledger was lost" was decoded from them as `epoch - attempt // 1000`. After 1,000 recoveries
under one leader, a lost ledger went unnoticed and the run forked. The term now stores the epoch of its last rebuild, and the record the epoch in which it
was last known to be current. An epoch has 10⁹ generations, and begins at an offset drawn from its holder, because a restored ledger repeats epochs.
Resigning after 1,000 generations would have kept the small numbers, but costs a failover and still repeats names.

## Any ledger may be a backup

The rule of the whole pair was applied only when a node had shown that the ledger was lost. A backup that meets only nodes which have been off since
shows nothing, and ten results that clients had seen were replaced. So every leader now doubts a record until it has itself seen that attempt make progress.

| What lets a doubted run go on | Why |
|---|---|
| A pair of witnesses, or two restarted pairs, know nothing later | A later attempt fences one node of every pair. One restarted pair is not enough, since one old disk would fool it. |
| All holders have answered, or were given up | Nobody is left to ask. |
| Nothing shows a lost ledger, and one machine is silent | Three machines have no whole pair when one dies, and the leader often dies with it. One machine cannot have saved a step. |

We considered letting a standby vouch for a ledger that it had watched without a gap. An etcd election leaves such a gap, in exactly the ordinary case, so that was not built.

The third row cannot be told from a backup whose one silent machine went on alone, or with machines that the record does not name. An operator can also drain
a machine that is not gone. So a record lists how far each earlier attempt got, and a node whose own record shows more refuses it. The run then stops, and both histories
stay on disk. At first the leader also judged the ledger's own record. That stopped a sound run in 1 of 3,000 seeds: a deposed leader had committed a result to a
restored ledger, and no node ever took it. Only a node's record counts now.

Random seeds found two more holes. A lost ledger was rebuilt from a bystander's record of before the first attempt, which names no holders, and the run began again at step 0.
Such a record now waits for its keepers and its chosen nodes. And two restarted machines of three took the third row, although the third machine had gone on alone.

### A backup from before the first attempt

Seed 4576 at ddb5166 simulated two saved steps again. The backup was older than the run, both of its holders were off, and the simulated user submitted it again under
its old id. That was the test's error: a real client draws a new id each time, and the old run comes back beside the new one.

Stopping that user also hid a true fault. A backup had the run as uploading or queued, its keepers were off, and its owner resumed it with the program.
The leader chose two new keepers, and they vouched that the run had never begun. A record with no holders now asks every node that ever kept it.

### A machine that may have gone on alone

The third row also let three or more restarted machines go on, on the guess that so many are seldom off together. Seed 7000284 at 7de977b had them off, while the fourth
published a step alone, and a backup then replaced that result. A machine can publish alone only if it is in every pair and a step is unpublished. With no witness, the run now waits
in that case. The price falls on narrow runs in a larger cluster, after a power cut that leaves one of their machines off (simulated, half of them at the lag limit):

| The run's machines | Waited before | Waits now |
|---|---|---|
| 2 | 20 of 40 | 40 of 40 |
| 3 | 6 of 40 | 8 of 40 |
| 4 | 3 of 40 | 3 of 40 |

With witnesses the case stays open, and no rule on the answers can close it. Take a run at its lag limit, with machine A in every pair, and a moment t.

1. At t, A and the controllers die. Later a controller starts.
2. At t, a backup is taken, and the other nodes are cut off from A and the controllers. A publishes the saved steps. Then A and the controllers die,
   the backup is restored, the cut heals, and a controller starts.

The new leader reads the same ledger in both, and every live node has received the same messages at the same times. So it must do the same in both, and the first is one dead machine with
a change of leader, which must need no operator. Only a lone machine that publishes nothing would avoid it. In the second, no step is simulated again, because one machine saves none.
Up to three results are computed again from the same snapshots, and the run stops and says so when A returns.

## Stopped runs

The audit also found that only running runs were repaired: a paused run was lost to two disk failures
20 s apart, or to retiring its nodes one by one. Two designs were considered, and the second was built.
Keepers could hold a stopped run's snapshot as they hold its results, which needs no new protocol but
puts 512 nodes' pieces on two disks. Or a recovery could run without a program: new generation,
inventories, new holders, copies. That reuses the search, and so also adopts unheard-of saved steps
before an old holder is forgotten. It costs one read of the snapshot whenever a holder restarts.

A one-way cut between the source and the new holder made that search repeat every 5 s, 20 times in 100 s, with the same choice each time. A copy that cannot
be sent now sets one end aside, as in a running run. That showed a second bug: a node that was set aside still reported, so it never counted as absent, and nothing was mended.

## Who can say that a step was never saved

The invariant: a step is left out only if the answers prove that it was never saved, or that some piece of it has no copy left.

A piece is missing from one holder, and the other is silent. If the first process has been alive since
the attempt began, it never had the piece, and the run goes on at once. If it has restarted, its disk may
have been put back to just before the piece came, and nothing on that disk can tell.

| Option | Outcome |
|---|---|
| Believe it if it has the last saved step | One seed in 1,500 simulated a saved step again |
| Believe it after waiting 15 s for the other | Released in 0.2.0. A directed test with real processes lost a saved step that way, also with an empty disk just after a move. |
| Never believe a restarted node | After a power cut in which every piece had its first copy, a machine that stays off stops the run |
| Hold back one piece until all others have two copies | Exact, but it puts a barrier into every save, and nothing is saved without a leader. Not built. |
| Believe a witness, or both machines of one pair | Built first. We thought that it assumed only what two copies assume anyway, but it lost a step that had live copies (below). |
| **Believe a witness, or all four machines of two pairs** | Chosen. |

We had guessed that never believing would stop every run after a power cut. It does not, because some other pair nearly always lacks a piece on both
disks, and then the step cannot be whole. These are simulated power cuts at random moments, after which one machine stays off, and how many needed an operator:

| Machines | A write takes | Never believe | Believe one pair |
|---|---|---|---|
| 4 | 0.02 s | 3 of 100 | 3 of 100 |
| 4 | 0.3 s | 11 of 100 | 11 of 100 |
| 16 | 0.02 s | 0 of 100 | 0 of 100 |
| 16 | 0.3 s | 10 of 100 | 8 of 100 |
| 64 | 0.02 s | 1 of 40 | 0 of 40 |
| 64 | 0.3 s | 5 of 40 | 1 of 40 |

Without the rule, the share stays near that of the time spent on second copies, at any size. With it, the run waits only if the silent machine's pair was the last to finish,
so the share falls with the number of pairs. We did not measure 512. That rest cannot be removed: it looks exactly like a saved step and one old disk.

One pair is too few. Let both disks of one pair each lose the second copy of a saved step, while another piece is left only on a silent machine. Every piece then has a live
copy, and the step is simulated again all the same, because the answers are those of a power cut just before the second copies. With two pairs that takes five bad
disks instead of three. The price falls on small clusters: with writes of 0.3 s on 16 machines, 10 of 40 power cuts needed an operator, against 4 with one pair and 12 with no such rule.

Only a drain of a *silent* node gives it up. A drain of a live one asks for its copies to be kept. The first version let the leader decide which it was, and a
client's repeat after a failover turned one into the other. The request now says what the operator saw.

## A result stands in for its snapshot

A run failed for a piece that had lost both copies, although that step's result was stored and later steps were whole. The search now also tries each longer
chain of stored results, and takes the outcome that gets furthest. It publishes as few as it can. Publishing them after every failover, in case the ledger was a backup,
was tried first: it published steps that had never had two copies after one ordinary death.
At first a result also stood in for a piece that only a silent machine had. After 1 of 40 simulated power cuts, that published a result with one copy, of a step that
was never saved. The run now waits for that machine.

## Which steps to adopt

Adopting every step that had one copy of each piece killed a run with real processes: the disk with the
only copy was ruined before the rebuild ended, although the step had never been saved. Now a step is
left out if a holder that has not restarted lacks a piece of it.

That change broke P1 within 1,500 seeds. A disk error had cost step 4 its second copy, while step 5 reached
both machines, so step 5 was saved and its predecessor was not. A piece now goes to its partner only once the
piece before it is on both. Writes to the node's own disk do not wait.

That still left 1 of 280 random fault pairs. With one holder silent nobody can say whether a step was saved, so it
must be adopted, and the ledger then called it saved. Its predecessor was deleted, and the one disk was lost.

| Option | Why not |
|---|---|
| Make the second copies before the recovery ends | The ledger must first know where they go, or a later recovery misses a step that they saved. So it needs the same state, and adds the copying to every outage. |
| Lower `saved` again when the copy is lost | Records are ordered by it, and the step may have been published by then. |
| **Keep adopted steps in the record beyond `saved`** | Chosen. Publishing and deleting already stop at `saved`. |

The simulation starts from an adopted step at once, and the analysis works on it. Each holder reports when it has its
restored copies, and `saved` follows. Until all have, no new step gets a second copy: it could otherwise be saved while
the one before it is lost. So an attempt that dies while it rebuilds has provably saved nothing. Each recovery costs one
more commit, which does not show: in the simulation (6 nodes, 20 seeds, one loses power) the median gap in results is
3.5 s before and after, and with slow disks 5.6 s (worst 6.2 s before, 6.5 s after). An adopted step that is then lost is dropped by the rule that judges any other: witnesses must rule out
all machines but one.

A holder that answered one recovery, and was neither a source nor a holder afterwards, was also forgotten. If it was
silent in the next, its copy was declared lost. A record now names every node that had copies until their steps are past.

## Who is a witness

Each node used to say from which generation on its process had seen the run. That was wrong both ways. A new partner that
was frozen for a whole attempt had seen nothing of it, so it could not testify that it had received nothing, and the run
waited for a destroyed machine for ever (seed 400470 at 0fa6586). And a wiped node that a restored ledger showed an old
generation claimed to have been there since, so a saved step was simulated again. Setting that number earlier could not
help, because the node never heard of the attempt. The record already names each process by its incarnation, so it now notes
when one is replaced, and nodes claim nothing.

## A lone machine

Its results have one copy, and so has the carried state after them. When that disk was lost, the run failed, although the
returning machine had every snapshot. Not publishing would close the gap, but hides saved steps for as long as a machine is
down. Now the record keeps where the run stood, and the hash of each result since. The run goes back there and must
reproduce the hashes. It does so by itself only if the disk is proven empty or nothing was published, since an impure analysis
would turn a wait into a failure.

That failure used to be for good. A resume now gives up the pledged hashes and lists them in the record, and an output folder that holds one moves those steps aside.
Going on unasked would replace results in silence.

## Backups of an abandoned history

A backup can hold a commit that no node heard of. If the ledger is then lost, the nodes redo that step and delete the first
version. The restored backup outranked them by its `published`, and the run failed for lack of its carried state. Ordering by
attempt first would let one stale node win again. But a recovery that hears a whole pair has found every saved step, so no
earlier attempt can have published more. Its record counts as having reached that step.

The reverse also happens: nodes act on a credit before it is on their disks. After a power cut and a lost ledger, the record
forbade a step that was on two machines. A second copy now counts as proof of its credit.

## Results that only a lost ledger had published

A keeper can store a result and miss its commit, while a reader gets it from the other keeper. When that other disk and
the ledger were then lost, the step was analysed again, and could differ (seed 911788; 3 of 3 tries with real processes).
Inventories now list stored results beyond the record, and a recovery on a node's record follows their hash chain.

| Option | Outcome |
|---|---|
| Pledge their hashes, and compute them again | An impure analysis fails its run, often over a result that nobody saw |
| Keep them beyond `published` until they have two copies, like adopted steps | Every attempt would need a second starting point for its analysis. Not built. |
| **Publish them in the recovery, with a lone machine's fallback** | Chosen. Until the rebuild ends they may have one copy, and the simulation's audit allows that only here. |

Pledging remains for a result whose carried state is gone, or whose attempt no record knows. Nothing is taken or pledged
if a witness lacks the result, its snapshot or its carried state, or if neither keeper has restarted: then nobody has seen it.
The price is that each recovery reads back the few results that are not published.

Random seeds met this once in 4,500, so we drew stories around the one fault pair, half of them with a third fault. Before the
fix 373 of 1,500 failed. After it 3 did: a run that had lost both copies of a piece failed without the results that were seen.
It now keeps them, and 0 of 5,000 fail.

## P5 beyond one run and one fault

Seeded runs mostly end within 30 s of a cut, which excuses them, so widening the judge alone failed 4 of 4,000 seeds. With runs
that never end, 20 of 600 failed.

| Cause | Now |
|---|---|
| A spare kept the seat when a run had a node for each partition, or when the leader changed | The plan names the nodes that faults took, and they are seated again |
| A run with one core on a shared node published nothing at all: its analysis owned no core, and lost every tie to the other run | A run's idle core goes to its own other program first |

Swapping the healed node for the spare failed when the spare had been cut off too, so for 30 s the run keeps both. Asking that
*each* run works on the node again failed 131 of 1,500 seeds, mostly where the queue had rightly moved that run, so
any run counts. Programs are sized for their share of the cluster: four steps of 10 s on one core outlast any deadline.

The audit saw a healed node miss one run's seat three times, in records that did not show the crew. With five simulated runs and a second
fault soon after the heal, 1 of 546 seats did not come back: the queue had moved that run in the 2 s between the cut and the eviction.
The node worked for the other runs, so we left the queue alone and narrowed the sentence in the docs.

## When both copies are gone

The run publishes every saved step before the lost one, and then fails with the step and the machines.

## Where a pause stops

A pause first stopped at the last saved step. Later steps that were under way could still reach two disks, so a
checkpoint left them out and the next run simulated them again. Our first fix moved the stop when a recovery adopted
such a step. That missed the cause: 5 of 6 tries still failed, since mending a paused run adopts them too. A pause now
publishes every step that has a credit, and 6 of 6 tries passed. It costs up to four steps of waiting.

A cancel or a failure cannot wait, so the run is searched like one whose holder has restarted. Resuming and pausing it would
have needed no new state, but hangs on the very program that was cancelled for hanging.

## A keeper that believed itself complete

Seed 2001844: results that were lost with a lone machine were published again by a later generation. A keeper that had been
off meanwhile still had the old rows, and its mark "complete up to here" covered them, so it never fetched the new ones. They had one copy
until a read or the daily check noticed. The mark is now checked against both ends of each era whenever the eras change.

## Two machines that take turns

Seed 2012290 cuts the only two machines apart, with two nodes each. A node that was set aside came back as soon as its peer was out
too, on the theory that the peer was the culprit. So the four took turns, with a recovery every 3 s. Links fail by machine, so the node now
probes another on its peer's machine, and comes back unprobed only if that machine has none left. 51 recoveries became 5.

On more machines, blaming single nodes stalled the run. One machine reached the leader and no other machine, nodes at both ends were
set aside, and among them were both holders of some piece. Simulated, with 3 or 4 machines of up to 4 nodes, in 5 shapes with 8 seeds each:

| Strikes, and setting aside | Stalled until the cut healed |
|---|---|
| By node | 23 of 40 |
| By node, probing the peer's machine | 29 of 40 |
| **By machine** | 0 of 40, after 1 or 2 recoveries |

The price is paid when a node dies and its accuser is heard before its link closes: its neighbours are set aside until their next probe.
On two machines that left only one, and the next save came after 1.1 to 1.3 s instead of 0.75. So there, single nodes are still blamed.
On three, it comes after 0.76 to 0.79 s, against 0.73 to 0.79.

## Old damage disqualified a witness

A node that came back with unreadable files called itself damaged for the next eight steps, so its lack of a piece proved nothing. When its partner
then went silent, the run waited over a step that had never been saved. A fault test hit this in two full runs of five. Such files are older than
the process, so they hold nothing that it confirmed, just as with an empty disk. They no longer count against a witness.

## Three things that a search forgot

Each showed once in 20,000 seeds, and each was first guessed to be one of the documented assumptions. None was.
Printing every search's inputs and outcome found them in minutes, where the story alone had not.

| Seed | What happened | Now |
|---|---|---|
| 4012650 | A step was adopted because an emptied disk might have had its second copy. That node was then no holder, so the next recovery did not ask about it, found only witnesses, and simulated the saved step again. | The record names every node that may have had a copy, not only those that may have one. |
| 4013016 | Both holders' copies were corrupt, and the run failed. The partition was moving, and its silent next owner had a third copy. | The next owner is waited for, like a holder. |
| 3008106 | A lone machine published an adopted step, and its disk was rolled back. The returning machine proved the step unsaved, so it was simulated again, although its pieces were there and readers had its result. | A step with a pledged result stays as long as its pieces do. |

Keeping every adopted step for good would have hidden the first, but not its twin: with the one known holder silent, the step was still taken for unsaved.

Seeds drawn from only the disk, cancel and cut faults found one error in the test: a disk image that held a corrupt copy replaced a good one,
and the checker was not told that the copy was destroyed. And when every disk and the ledger were lost, the simulated user submitted the run again under
its old name, so the checker took two runs for one. That user now gives up.

## A program was blamed for a dying disk

The audit shut down one node's file system under five runs, and two of them failed for good: "the program could not be unpacked". A program
is read from the node's disk, so any of its failures can be the disk's. We had never seen it, since our faults damaged files and left the disk working.

| Option | Outcome |
|---|---|
| Tell the errors apart by their number | Kept for unpacking, which is our code. User code wraps, hides or crashes on them. |
| Try a failed task on a second node | Doubles the time to every honest error, and a program may fail on one node only. Not built. |
| **Write to the disk before blaming the program** | Chosen. It costs one fsync for each failure. |

A bad sector under one unpacked file, on a disk that still takes writes, fails the run with that error. Reading the same code showed that `print`
raised on a full disk, and so failed its run. Workers now drop such lines.

## A new leader showed a backup

The audit put etcd back to a backup, and for 0.1 s the list of runs showed a run at step 38 that had published 989. Results were right, since
readers keep their own cursor. We had already held the list back after an *empty* ledger, and guessed that only that case could mislead.
But a leader cannot tell a backup from an ordinary failover before the nodes have spoken.

| Option | Outcome |
|---|---|
| Hold requests back only after the epoch has leapt | A recent backup has the same epoch, and the leader answers before its leap too. Not built. |
| Wait out the whole grace period after each election | Adds 2.5 s to every failover. Not built. |
| **Wait for the nodes that are heard, and for their later records to be committed** | Chosen. They answer within a round trip, and the grace period bounds the wait. |

A run whose nodes are all away can still show as the backup had it. Nothing could know better then.

## The voters' quorums

An attempt begins only with a holder of every piece, with voters on two machines, and, if there is an arbiter, with that or both holders of some piece. Each quorum meets one of those.
Where only a drained node can be a third machine, it votes while it is up. A run that has not started has its keepers and an arbiter as voters, and gets new ones after a search if one goes.
