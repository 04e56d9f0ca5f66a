# Caps on users, and their core-hours

**Problem.** A group's head could not tell who had used the cluster last month, since a deleted run took its totals along. Nothing bounded one user.

| Usage | Verdict |
|---|---|
| Add a run's totals when it is deleted | They have no dates, so no periods. |
| **The leader adds up its grants, in one ledger key a day** | Chosen. It writes every 30 s and when a user's grant ends, so a change of leader loses at most that. |
| Nodes keep a copy, as of orders | Not built. A lost ledger therefore loses usage and caps. |

A cap counts whole nodes. A run borrows the idle cores of every node that it is on, so a cap on its share alone would not hold.
A cap by single cores needs a ceiling in each node's scheduler, for tasks and for ranks. That is the next step if nodes are large beside the caps.
A cap below the smallest node is refused, and it yields to the memory that a running run needs.

**Usage was once 16% above its runs' totals.** No core counts twice. A run has its grants while its program loads, and its totals begin afterwards, so the gap is the same for a run of any length. On three virtual cores:

| Steps | Usage, in core-seconds | The run's totals | Cores times the wait for its start |
|---|---|---|---|
| 20 | 11.5 | 7.5 | 3.9 |
| 200 | 72.3 | 69.4 | 2.4 |
| 600 | 211.3 | 208.7 | 2.7 |

Nobody else could have those cores, so usage keeps them. It adds up grants, so a lent core counts only for its owner. A simulated test holds it below the cluster's capacity through recoveries and changes of the leader.
