# A rank waits for ever for the lock of a suspended task

- **Found by** an audit of [lending](../lending-cores.md), before any release had it.
- **It shows** as a run that hangs, if its ranks and its analysis lock one file, as a shared log, SQLite and many caches do. A task that [suspends another](../suspending-tasks.md) could hang likewise.
- **Cause.** Only a rank that spins lends its core. One that sleeps lends nothing, and the lock's holder may be the guest of any rank on any node.
- **Fix.** When a rank has hardly run for a second, or a turn has taken 10 s and three times the last, all nodes give their cores to ranks and guests in turn, for 20 ms each, until the step ends. After three such steps a node suspends no more tasks. A task's guest runs whenever its host sleeps.
- **Rejected.** To lend from a signal's handler in the sleeping rank: a compiled program, or ranks that share a core, never lend, and the holder may be their guest. To open the gates and let the kernel share the cores breaks P4.
- **Left.** A task that spins, without any sleep, for the lock of the task that it has suspended.
- **Test.** `tests/gang/test_lending.py` and `test_gates.py`.
