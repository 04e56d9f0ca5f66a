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
| Rank by Unix time, or by each order's ancestry | Clocks decide nothing else. Ancestry shows that two orders are concurrent, and not which was later. Not built. |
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
- A stopped run can compute some steps on a restored ledger, with the right program, if only nodes that missed the stop are up.
- A machine that was given up, and returns, can bring an order that the others never knew. So can one whose fellow voters' disks were put back with the ledger.

The last two have strict xfails in `tests/simulation/test_open_faults.py`. These rules were thought through, and not built:

| Rule | Why not |
|---|---|
| A run rests until the register is read | The nodes that missed the stop see just what they see if nobody stopped the run, and the other machines died with the leader. That run would wait too. |
| A stop is confirmed only once the run's own nodes have it | It makes no run wait, but the run still computes on, and `cancel` fails for a run whose machines are off. |
| An order that needed a give-up outranks others, by an era or a leap of the epoch | It swaps one fault for its mirror image: give up, order, restore, and order again on the machines that were given up. After four failovers that ends right today. |
| The leader repeats its ledger's orders when a given-up node returns | A backup from the time of the give-up would then repeat old orders over new ones. |

In the last fault two groups of machines that never met have each confirmed an order, so no version tells which came later.
A lead: let each order name those that it replaces. A leader could then see the conflict, and ask the operator.

## Tests

`python -m tests.simulation --ordering` gives orders while random sets of machines are off, and restores any earlier ledger, also of an abandoned history.
It demands that each subject ends as last confirmed, or as asked for in vain since. Its first eight failures were all its own: seven from stopping a stopped node, which then never started,
and one from a program that was not deterministic. Its first 18 seeds pass on 0.7.0 too, so the three faults have directed tests in `tests/simulation/test_orders.py`.

Two tries at the pause and the cancel passed on the old code. A cancel of a paused run was not counted, so the restored run must be admitted first.

Three tests seemed to show a cancel that was repeated after a resume. They had cancelled a cancelled run, waited only for its phase, and so sent the resume at the same instant from another client.
The resume arrived 0.3 ms earlier. They now wait for the reply to a repeat, and the one in `test_orders.py` still fails without the register.

## Everything put back to one backup

`test_a_cluster_that_is_put_back_whole_does_just_what_it_does_after_a_power_cut` plays one cluster twice. One is stopped at some moment. The other publishes 20 more steps,
and is put back to that moment. Their ledgers, records, copies and hellos are equal, so no rule can stop one and let the other go on. It is an assumption, and no longer an open fault.
