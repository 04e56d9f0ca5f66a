# Orders that no restore undoes

## The problem

Any ledger may be a backup. A run's orders lay in its record, whose rank added them to its progress. When a node's later record won, the leader guessed
the last order from the phase of its own, and repeated it. Drains were ranked by an epoch that a restore puts back. Five fixes had patched that
(`bugs/restored-ledger-*.md`), and three faults were left. Each was reproduced in the simulation before anything changed:

| Fault | Cause |
|---|---|
| A drain lost to an older `--undo`. | The older one was confirmed with one node of five up, in a higher epoch. |
| A pause and a cancel brought back an old program. | They were two orders, as were the pause and the resume that had changed it. The restored ledger's generation broke the tie. |
| A restore cancelled a running run. | The backup's stop had come just after a failover, and 32 stops later it looked new. |

The common cause: a leader numbered and confirmed an order without having asked anybody what came before.

## The design

One register holds every run's latest resume, pause and cancel, the drains, the revocations and its own voters (`protocol/orders.py`). The ledger and every node keep it.

- **Read.** A leader numbers no order until more than half of the voters have said hello. A node already stored the epoch before its hello, and refused a lower one.
  So this is the first phase of Paxos without a new message, once for each leader.
- **Write.** An order is confirmed once at least half of the voters have it on disk. So of two machines, either confirms, and a new leader needs both.
- **Voters** are one node of each machine in service, at most 31 and spread evenly. They follow the membership through a joint set, as in Raft.
  So a backup's voters cannot outvote those that took over. An emptied node is sent the voters only after a read, and counts only once it has them.
- **A record** says which versions it has obeyed. Only the resume's version ranks it. A record that is behind takes the state that the register names.
  The register has only a digest of the spec, so a record with another spec waits for a node that has the right one, and fails if none has.

## Options

| Option | Outcome |
|---|---|
| Rank by Unix time, or by each order's ancestry | A wrong clock would undo orders. Ancestry shows that two orders are concurrent, and not which was later. For a time the clock [broke such ties](#groups-of-machines-that-never-met), and now [nothing does](#no-clock-at-all). |
| A register in each run's record, with the run's voters | A run's write quorum has a holder of every piece, so a run with a silent pair could not be cancelled. Drains would need a second mechanism. Not built. |
| The whole spec in the register | Up to 16 kB for each run in every hello, and the program would still lie on keepers that the backup does not name. Not built. |
| No run recovers until the register is read | One line, but the loss of half a cluster with its leader would stop the small runs on the other half. Instead a new spec waits while silent nodes would be enough to run the old one. |
| No drain without a quorum | Built first. An existing test showed why it is wrong: with three machines of six silent, a drain is what rescues a piece's only copy. |
| No `--undo` without a quorum | Built next. A test on real processes took a give-up back after the last machine had died too, which is when that matters most. |
| **Only a resume and a delete wait. Any other order acts at once, and is confirmed later.** | Chosen. A drain without a version stays in the ledger alone. If a later leader finds a decision that it did not know, it yields, as it was never confirmed. |

## Costs and limits

- An order takes one more write of the ledger, and two fsyncs on each node. A submission takes none.
- With over half of the machines lost at once, or half of them and the leader, a stop, a drain or a revocation acts, but its command fails and names the machines.
- A Slurm job asks for its pause again and again, and does not wait. At first it did, and on two hosts it failed before it could give up the dead one.

## Groups of machines that never met

Two faults outlived the register. Both need a restored ledger, and machines that missed an order.

**A stopped run computed on,** if only nodes that had missed the stop were up. `test_nodes_that_missed_a_stop_see_just_what_they_see_after_a_power_cut` plays that cluster with and without the cancel.
The ledger, the disks and the hellos are equal, and without the cancel the run is promised to go on. So no rule after the restore can help. What was wrong was the confirmation:
the register's write quorum need not meet the quorum with which a run goes on. A stop now also waits until the run's voters that lack it are too few to go on. If they are off, it names them in a warning.
It does not fail, since to cancel a run whose machines are dead is a common need.

**A machine that was given up brought back an older order.** One group confirms an order. The ledger is restored, the other group gives the first up, and confirms another.
In the mirror image the give-up comes first. Each group sees the same in both, so only a clock can tell which order was later. Ancestry would only have shown the conflict, and left it to an operator.
A version begins with a *ballot*: one above all that the leader has read. From 0.8.0 to 0.9.1 it was also at least the Unix time, which changed nothing where quorums meet, and decided where they do not.

A clock in the version alone would have been a new fault: an unconfirmed order from a leader with a fast clock could lie on a minority, and later outrank a confirmed one. So half of the voters store the ballot before it is used,
which shares the write that already ended the read. A clock in the epoch needs no such write, but would have hidden restores, which nodes give away by their higher epoch.
If a returning machine has a higher ballot than the leader's, the leader claims another, so repeating an order mends even a wrong clock.

These rules were thought through, and not built:

| Rule | Why not |
|---|---|
| A run rests until the register is read | The nodes that missed the stop see just what they see if nobody stopped the run, and the other machines died with the leader. That run would wait too. |
| An order that needed a give-up outranks others, by an era or a leap of the epoch | It swaps one fault for its mirror image: give up, order, restore, and order again on the machines that were given up. After four failovers that ends right today. |
| The leader repeats its ledger's orders when a given-up node returns | A backup from the time of the give-up would then repeat old orders over new ones. |

### Orders that knew nothing of each other

The clock no longer decides for runs, and the digest of the spec is gone. The register keeps each leader's last change of a run, and its last stop or resume with whether a later one knew of it.
See [the lost steer](bugs/steer-hidden-by-a-later-one.md), [the run that asked for nodes that were up](bugs/steered-run-failed-when-machines-returned.md) and [the wrong clock](bugs/wrong-clock-chose-an-order.md).

## No clock at all

Dates still ranked the drains of two such groups, in silence. And a flag, set for good by the first give-up, made any stop that no quorum had confirmed look like another group's.

A ballot now records the last ballots that its leader knew (`protocol/ballots.py`). Terms do not overlap, so that *lineage* proves which of two leaders came later, also for an order that the later one never saw.
Drains are kept by leader, as stops are. An order is overruled by one that knew of it, or whose ballot descends from its own. What is left is truly unordered.

| Two such orders are | What happens |
|---|---|
| a stop and a resume | The run halts and asks, as before, but no longer because of the flag. |
| a drain and an undo | The node stays as the ledger had it, and `status`, `doctor` and the log name it until its next order. |

| Option | Outcome |
|---|---|
| A give-up without a quorum founds a new cluster identity, and the old machines are refused | Not built. Half of the machines are a quorum for a write, so two halves need no such give-up to part. And a Slurm takeover gives hosts up and meets them again in a later job: refusing them would cost their saved steps. `missed_changes.py` therefore stays. It never used dates. |
| A version vector, with a new line for each give-up | Not built. A change of voters that give-ups have confirmed forks a line too, and so does an emptied disk. The lineage needs no argument about quorums. |
| A disputed node is always drained, or always in service | Either undoes, in one of two mirror images, the order that the operator has just seen confirmed. |

Wrong guesses:

- **Any two different decisions are a dispute.** One seed in 100 named a node that both groups had given up, since one had heard it again.
- **A leader need not enter a repeated stop.** After it has claimed a second ballot, the lineage would rank its order by the first one, and the version by the second.
- **Ballots differ.** Without dates, two groups reach the same number, so each leader's count begins at a hash of its term.

The lineage has the last 32 ballots, about 1 kB in a hello. An unconfirmed order that turns up after more leaders than that counts as unordered.

### A drain that is sent again

Each drain has a ticket, and a node's decision has the last eight, so they reach the same quorum as the order. A repeat whose ticket is not the last changes nothing.
The command also reads how many orders the node has had, and is refused if more have come since than the tickets cover.
A compare-and-set alone would be shorter, but would refuse a fresh command whenever a restored ledger catches up under it.

## Orders in a batch job

A job's cluster confirmed a `steer` or a `resume` like any other, and was then erased. Each last look by the job only narrowed the gap. The same held for a second run that a user submitted there.
The rule now is that such a cluster confirms only what the next job will honour. Its controllers are started with a folder in `OUT.jobs`.

- **`steer`.** The leader writes the run's steering there, and then replies. The job, or the next one, brings that into `steering.json` and removes the folder.
  The removal is also the fence: a cluster that lives on, cut off from Slurm, can write no further note, and so confirms nothing. A job checks its own fence before it removes any, or a frozen one that woke would drop its successor's. A takeover refuses hosts that lack a change while others are absent.
- **`resume` and `submit`** are refused unless the job sends them. The next job takes its program from its own command line, so it could not honour another one anyway.

| Option | Outcome |
|---|---|
| The job's own process writes the change, and tells the leader | Not built. An existing test steers while that process is frozen, and the hosts can outlive it by minutes. |
| The command writes the folder | That was the first fix. A user's machine need not see the folder. |
| One run across all jobs, with its generation in `OUT.jobs` | Not built. It would replace the takeover, but needs a second home for the record and a migration of every job folder. It closes no fault that the rule above leaves. |

## Tests

`python -m tests.simulation --ordering` gives orders while random sets of machines are off, and restores any earlier ledger, also of an abandoned history.
It demands that each subject ends as last confirmed, or as asked for in vain since. Its first eight failures were all its own: seven from stopping a stopped node, which then never started,
and one from a program that was not deterministic. Its first 18 seeds pass on 0.7.0 too, so the three faults have directed tests in `tests/simulation/test_orders.py`.

It also demands that a run publishes nothing new after a stop without a warning. Its controllers' dates are hours apart, and 160 seeds pass.
`--giving-up` has right clocks, and gives up whatever is off. In 2 of its 120 seeds the other group's record had got further, and the run failed and asked for its file, sooner than use the older program. Those are seeds 62 and 88, and count as failures.
In 3 of 400 further seeds it went on with the older program in silence. A group that had given the others up confirmed a plain resume, which entered its own spec as the latest.
A resume that changes the spec now has a version apart, as steering has, and no later resume covers it. The price: a change that was never confirmed, and that a minority brings back after a restore, can fail the run too.
A node may be disputed only if the operator's own model has two opposite orders that knew nothing of each other.
A restore used to hand the ledger the backup itself, so a second restore of one backup was none. It is now a copy.

Two tries at the pause and the cancel passed on the old code. A cancel of a paused run was not counted, so the restored run must be admitted first.

Three tests seemed to show a cancel that was repeated after a resume. They had cancelled a cancelled run, waited only for its phase, and so sent the resume at the same instant from another client.
The resume arrived 0.3 ms earlier. They now wait for the reply to a repeat, and the one in `test_orders.py` still fails without the register.

## Everything put back to one backup

`test_a_cluster_that_is_put_back_whole_does_just_what_it_does_after_a_power_cut` plays one cluster twice. One is stopped at some moment. The other publishes 20 more steps,
and is put back to that moment. Their ledgers, records, copies and hellos are equal, so no rule can stop one and let the other go on. It is an assumption, and no longer an open fault.
