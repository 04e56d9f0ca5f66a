# Under `dt/reset`, what LAMMPS wrote on the way had another timestep

- **Found by** a model tester of LAMMPS scripts.
- **It showed** as 3.452 fs in place of 3.330 fs, in a print and a restart file.
- **Cause.** The `run 0` that prepares the new LAMMPS chose the timestep anew.
- **Fix.** The run's timestep is set again after it. It costs nothing.
- **Test.** `test_it_is_spread_and_right`, "the timestep in a restart file", in `tests/apps/lammps/test_lammps_spread_rules.py`.
