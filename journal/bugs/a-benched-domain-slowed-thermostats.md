# A benched domain slowed every timestep of a global thermostat

**Found by** an independent test of shells and benching, before any release had the fault.

**How it showed.** On four nodes with a round trip of 40 ms, one node stalled for three seconds. Steps under Nosé-Hoover then stayed about half as long again, for good.

**Cause.** Sums went around a benched domain, as votes do. It got each total one hop late, and its next part took another hop, so a timestep had three hops in place of two. The model knew nothing of that, and saw no gain in taking the domain back.

**Fix.** Sums keep the whole tree, and in a stage that has them, so do votes. A benched machine's first worker can then still delay a timestep. Leaving its zeros out of the sums would mend that, and was not built.

**Test.** `test_benching_changes_no_byte[npt]` in `tests/apps/md/test_md_stalls.py`.
