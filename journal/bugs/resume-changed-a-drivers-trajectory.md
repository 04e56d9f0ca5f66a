# A resume changed a driver's trajectory

- **Found by** an independent test of drivers and gangs, and a user's trial.
- **It showed** with exit 0: a quench ended at 880 K in place of 160 K, calculators changed places or lost a bias, and random numbers came again.
- **Cause.** Saved values were fitted into the repeated set-up by order and by lists of classes. Cells, own modules in other folders, buffers, loggers and Numba's generators were in no list.
- **Fix.** [One graph](../a-drivers-state.md), which is complete without the set-up. A calculator's handles repeat their last calculation. Snapshots have format 2.
- **Test.** `tests/apps/drivers/test_generated_drivers.py`, and `test_a_handle_must_repeat_its_last_calculation`.
