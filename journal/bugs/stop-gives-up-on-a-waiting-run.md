# `cluster stop` did not wait for a run that waited for cores

- **Found by** a model tester, by reading the code.
- **It showed** in a test with a scripted leader: the run was reported as not at rest after the first answer. At the next start, such a run waits for any host that stays off.
- **Cause.** Every reason that began with "waiting for" counted as the need for a machine.
- **Fix.** Waits for cores, for the queue and for a node that has only just gone silent no longer count. A stop may take longer, up to its limit of 60 s.
- **Test.** `tests/cluster/test_coming_to_rest.py`.
