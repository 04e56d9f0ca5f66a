# A loan that did not end got a sound node set aside

- **Found by** an independent test of moving cores.
- **It showed** as a rank that stood in `sched_yield` for a task's 7 s. The step was thrown away, and the node was set aside for ranks that hang.
- **Cause.** The timer's handler did nothing once the guest's own core had been given back. A guest could also keep the core by blocking the signal. The launcher took the sleeping lender for a rank that hangs.
- **Fix.** The handler ends any loan. Only bundled tasks are guests, and they block no signal. A rank notes that it waits for a guest, and while one is late, its node reports no straggler.
- **Test.** `tests/gang/test_gates.py` and `test_lending.py`.
