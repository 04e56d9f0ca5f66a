# The ledger: a paused lock holder, a frozen member, and a disk that forgot

Figures are from one 32-core VM that other work shared, with etcd 3.4.23 on loopback.

## SQLite and a paused leader

A leader that is stopped inside a transaction keeps SQLite's write lock, so no standby can ever take
over: the very fault that the standby is for. This was reasoned, not measured.

| Option | Why not |
|---|---|
| Kill a stopped holder | Then the paused leader sometimes never wakes, and fencing goes untested. |
| A helper process for each controller | Pausing a process tree stops the helper too. |
| Serve the file from the launcher | The launcher runs the user's Python, whose GIL would delay leases. |
| **One `lockstep ledger` process** | Chosen. It is one more process, and if it is paused nobody leads until it wakes. |

It listens on loopback with TLS. A Unix socket's path is limited to 108 bytes, and would leave a
special file in the output folder after a crash.

## Leaving a frozen etcd member

A frozen member still accepts connections, so only silence shows it. A flat 0.5 s timeout would also
fail every write on a disk whose fsync takes longer. So after 0.2 s a call asks all members for a
linearizable read. It gives up only if another answers and its own does not, or if the Raft term has
risen, because a write that was passed to the old leader is dropped without an answer.

| From the freeze to the next swap that lands, 20 trials | Median | Worst |
|---|---|---|
| The member in use is a follower | 0.48 s | 0.49 s |
| It is etcd's leader (election timeout 0.5 s) | 0.78 s | 1.09 s |

Two things shaped the calls. A transaction with no operations need not be linearizable, so a bare
comparison carries a read. And when etcd is full nobody can renew a lease, so no leader would ever
compact it: any controller that sees that error does.

## A member with an old or empty disk

An empty disk is easy to see. An old one is not: a stamp for each start misses a copy from within the
last life, and only etcd's leader knows what the member had acknowledged. So every member that starts
while the other two run is removed and added again. That takes 1.0 s (worst of 10: 1.2 s), during
which the other two are both needed, as they were while it was down.

The first version asked only once whether the others serve. A member that had been etcd's leader could
then restart during the election, and vote with its old disk. It now waits up to 10 s for two running
members.

With one fixed bootstrap token, a wiped member that cannot reach the others would start again under
its old id. So empty members first find each other on a port of their own, and a majority of them
founds an etcd under a random token. A survivor then gives up its data, and the leader rebuilds the
ledger from the nodes.

Left open: an old disk votes if another member is down at that moment, since that looks like a restart
of the whole cluster. The nodes' own records cover it.

## A member that runs and cannot follow

The audit put all three members back to backups that were taken a moment apart. Later one host died, and the other two made no majority
for 35 s. We guessed that the two older copies had elected a leader, and overwritten entries that the third had committed. Forcing that
order reproduced it: the third member logs nothing, and stays behind until it restarts.

Each member now reads from itself every 2 s. After three failures in a row while both others serve, it starts again, and so is replaced.
In the same trial a leader was then there 3 s after the kill. A death within those 10 s still stops the ledger.

## A lease that came back

A standby that was cut off from the ledger for 17 s found the very lease that it had last seen, because a backup had put it back, and took over at once. The leader had renewed
in between, so a node took one more grant from it (seed 910177 with `--storage` at ac11a7b). Epochs and the core table still held the cap.

A standby now starts its wait again if it has had no answer for longer than a lease. Doing so after any failed read would add a whole lease to each failover that also
costs etcd its leader. We assume that stopping etcd, restoring it and starting it take longer than those 2 s.
