# `steps` did not stop a script with a long `minimize`

- **Found by** a model tester of the change that [cuts minimisations](minimize-is-never-saved.md), before its release.
- **It showed** as five steps in a run with `steps = 2`.
- **Cause.** The steps that publish large files were counted from the script's greatest length, and the last step finished every minimisation that followed.
- **Fix.** With `steps`, neither happens. Where a minimisation is cut follows from the atoms that it has, and not from the most that the rehearsal saw, which depends on `steps`.
- **Test.** `test_steps_stops_it` in `tests/apps/lammps/test_lammps_minimize.py`.
