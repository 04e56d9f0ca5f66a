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
