# A script's per-atom values were not those of their step

- **Found by** a model tester of the physics. The fixer found the last three while mending the first.
- **It showed** on one node, in colours, selections, dumps and measures:
  - `fix ave/atom` gave its undivided sum in every step that ended within its window.
  - An atom-style variable had the values of a compute at the timestep of the last dump that used it.
  - `ramp` and `vdisplace` were evaluated as if no run were going on.
  - A variable with `random` took numbers from the script's stream, which changed its trajectory.
- **Cause.** LAMMPS's library evaluates between runs, where it checks no fix's period and trusts every cached compute.
- **Fix.** Values are evaluated as within the run, with the caches cleared. A fix is asked through a formula, so LAMMPS says whether it is due, and if not the value is NaN. LAMMPS's memory and log are then put back.
  A script with `voronoi/atom occupation` or `chunk/atom once` keeps that memory, since those compare with their first evaluation. A model tester of the fix found that a value that was not due erased it, so each name now has its own copy to go back to.
- **Cost.** Two copies of LAMMPS's memory in each step whose analysis names such a value.
- **Test.** `test_an_average_has_no_value_until_it_is_due` and the three after it in `tests/apps/lammps/test_lammps_views.py`.
