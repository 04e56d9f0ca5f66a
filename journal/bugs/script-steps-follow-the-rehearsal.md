# A script on one node is not always saved step by step

- **Found by** the project's own records, which admitted it.
- **It showed** as one long last step, and as padded steps that repeated the last thermo line.
- **Cause.** A program's number of steps is fixed when it starts.
- **Fix.** A step with nothing left to do raises the internal error `Ended`, and the controller lowers the run's steps once the step before is saved. A script that a result can lengthen starts with 1,000,000 steps, so its time left means nothing.
  Where a script may end, the commands between two runs are done twice: once to see whether they are its last. A run that an earlier release began keeps its long last step.
- **Test.** `tests/apps/lammps/test_lammps_length.py` and `tests/simulation/test_ending.py`.
