# A run that had been made longer could not be made shorter

- **Found by** an independent test of scripts.
- **It showed** as a refusal: the run had "passed" that line.
- **Cause.** The further run that stands for the added timesteps made the edit give up.
- **Fix.** That run is shortened or dropped first.
- **Test.** `test_a_run_that_was_made_longer_can_be_shortened` in `tests/apps/lammps/test_lammps_edits.py`.
