# Dying workers on the only machine that was up failed the run

**Found by** the simulation (`--sick`, seed 911279).

**How it showed.** The other machine was off for 48 s, and the run failed after four deaths.

**Cause.** A failure counted if no other machine could try the task at that moment.

**Fix.** The run waits for a second machine, without which it could save nothing anyway. Its status names the failure.

**Test.** `tests/simulation/test_waiting_out_faults.py`.
