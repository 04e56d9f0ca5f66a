# A fault that came and went was dated by the last probe that it passed

**Found by** the simulation (`--gangs --sick`, seed 1000403).

**How it showed.** Step 0 was wrong, and only the steps from 1 on were in doubt.

**Cause.** The votes on a task show whether a fault is steady. One probe cannot, but counted as if it had.

**Fix.** A failed probe also puts the node's last 16 good ones in doubt. A rarer fault can have passed more. Doubting them all would cost a long run all its steps.

**Test.** `test_a_fault_that_comes_and_goes_is_not_dated_by_the_last_probe_that_it_passed` in `tests/simulation/test_sick_gangs.py`.
