# What Lockstep assumes of etcd's membership

Two things that the code did were compared with etcd's own documents, and both were wrong.

## A returning member voted at once

The manual said that a member copies the others' state before it votes. The code added it as a full voter with an empty log.
Raft stays safe then, since the member has a new id, but it counts towards the quorum while it has nothing.

It is now added as a learner, and asks every 0.1 s to be promoted. etcd refuses that until the learner has caught up.

That opens a window in which etcd has two voters. If one of them dies then, the other and the learner can never elect a leader.
A learner that already had its etcd's token would pass for a fellow, and the stranded voter would wait for it for ever. So a member gets the token only with its vote.
Until then its disk counts as empty, and the rule for a stranded member and an empty one applies. A learner that writes nothing for 10 s stops and begins again.
With a voter killed in that window, the ledger served again after 35 s, with all its keys.

etcd 3.5.1 to 3.5.19 do not write a promotion to their newer store, which shows only on an upgrade to 3.6 (github.com/etcd-io/etcd/issues/19557). The manual says to go through the latest 3.5.

## `--force-new-cluster` beside living members

A member that is stranded with an empty one used this flag to make an etcd of two from its data. etcd's guide to disaster recovery discourages it, because of a panic if former members still live.
Lockstep's third member may well live: it is only out of reach.

| Option | Verdict |
|---|---|
| Keep the flag | The new etcd had the old one's cluster id, as the test showed. By reasoning, not by a reproduction: it then shuts out only the members that its own disk knew. One that joined later is heard, and can win its vote with a longer log. |
| `etcdutl snapshot restore`, as etcd advises | It needs a second program, which `install-etcd` does not bring. |
| Drop the data, and let the leader rebuild the ledger from the nodes | Safe, but it may wait for silent nodes where the kept keys need not. |
| **Read the keys, and found a new etcd with them** | Chosen. The flag is used only on two unknown loopback ports. The new etcd has a new token, and so new ids, and etcd itself refuses every former member. |

The second founder is a voter from the start. An etcd of two commits nothing without both, whereas one voter and a learner would serve from a single disk.

Tests: `tests/ledger/test_etcd_faults.py`. Two members served again 41 to 79 s after the test began, on crowded CPUs, of which 30 s are the wait for the third.

## The rules in full

Nothing on a disk shows that it has been put back to an old copy, and a member with such a disk must not vote. So Lockstep decides how each member starts:

| The other members | This member's disk | What this member does |
|---|---|---|
| They are serving. | Any | It is removed from etcd and added again as a learner, which gets a vote only once it has copied the others' state. |
| They are not serving. | It has data. | It starts with that data. This is the case when the whole cluster restarts. |
| Those with empty disks make a majority with it. | It is empty. | It founds a new etcd with them, which the third member then joins. |
| Anything else | It is empty. | It waits. |

A member's disk also counts as empty if the member's own address or port has changed, or those of most members have, as after a start with another `--interface`.
The old data is then kept in `DATA/NAME/etcd/raft.before`. You can exchange one control host for another without losing the ledger.
A member that neither serves nor writes to its disk for about 10 s, while the other two serve, is started again. If another dies while it copies their state, the ledger waits about 15 s.
Two control hosts form a ledger without the third, whatever their disks hold. A member sets its data aside if etcd fails on it while another member's runs, or if for 10 s none of the members that it hears has the same etcd's data. One that has not served since it started waits 30 s, as its disk may be old.
In the second case it copies its keys into a new etcd, which no former member can join with its old data.

The cluster's own etcd keeps 2 s of history, and no more of its log than a restart needs. The leader compacts it every 30 s, defragments a member that wastes more than 256 MiB, and lifts the alarm of a full database.
The flags for 3.6 and 3.7 were checked against etcd's source and upgrade guides.
