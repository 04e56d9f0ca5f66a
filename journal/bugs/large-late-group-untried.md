# A thermostat on moved atoms got past the trial of a large system

- **Found by** a model tester of LAMMPS scripts.
- **It showed** as 188 K in place of 200 K.
- **Cause.** The trial's part had no atoms of the groups that are made after a run.
- **Fix.** It has them now, and [a rule](rescale-with-moved-atoms.md) no longer leaves this to the trial.
- **Test.** `test_the_part_for_the_trial_has_the_groups_that_are_made_later` in `tests/apps/lammps/test_lammps_spread_rules.py`.
