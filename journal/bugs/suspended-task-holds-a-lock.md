# A rank waits for ever for the lock of a suspended task

- **Found by** an audit of [lending](../lending-cores.md), before any release had it.
- **It shows** as a run that hangs, if its ranks and its analysis lock one file, as a shared log, SQLite and many caches do. A task that [suspends another](../suspending-tasks.md) could hang likewise.
- **Cause.** Only a rank that spins lends its core. One that sleeps lends nothing, and the lock's holder may be the guest of any rank on any node.
- **Fix.** When a rank has hardly run for a second, or a turn has taken 10 s and three times the last, all nodes give their cores to ranks and guests in turn, for 20 ms each, until the step ends. After three such steps a node suspends no more tasks. A task's guest runs whenever its host sleeps.
- **Rejected.** To lend from a signal's handler in the sleeping rank: a compiled program, or ranks that share a core, never lend, and the holder may be their guest. To open the gates and let the kernel share the cores breaks P4.
- **A task that spins** never sleeps, and hung at first. From its second second on, the agent now suspends it for 20 ms a second, and runs its guest. That frees a brief lock at once, and costs an urgent task 2%. After 15 s, which no task under P5 lasts, the two have half the time each.
  A limit from the task's predicted cost would need a guess for tasks that have none yet.
- **Since then,** [no task of a user's is suspended](suspension-changed-users-results.md), and all of this is gone.
- **Test.** `tests/gang/test_lending.py`.
