# A spread script published an average within its period

- **Found by** an independent test of scripts.
- **It showed** as 0.0, and later as the previous period's value, in the column of a `fix ave/time`, on steps where LAMMPS has none.
- **Cause.** A step's columns took the latest result, whatever the timestep. The trial samples on every timestep, so it could not see that.
- **Fix.** Such a column is published only at multiples of the period, and at a run's end, where LAMMPS prints it too. The same mistake let `thermo`, `fix print` and another average take a result at times at which LAMMPS stops with an error. Those scripts are now left to LAMMPS.
- **Test.** `test_an_average_is_published_only_where_lammps_has_a_value`, and the scripts with `MEAN`, in `tests/apps/lammps/test_lammps_spread_rules.py`.
