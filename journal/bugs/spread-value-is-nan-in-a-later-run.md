# A spread script's `v_name` was NaN in some of its runs

- **Found by** a model tester of the physics.
- **It showed** as grey frames and `nan` in dumps, after a later run added `fix setforce` or `fix langevin` beside a variable of the forces.
- **Cause.** One run in which `md` had the value kept the script spread, and the others took it for one that was not defined.
- **Fix.** The plan lists what each run lacks, and an analysis that needs any of it keeps the script on one node. A variable may now use the groups of `setforce` and `addforce`.
- **Cost.** Translated scripts have format 5. A stopped run of an earlier release keeps its translation.
- **Test.** `test_a_script_is_spread_only_if_each_run_has_what_the_analysis_names` in `tests/apps/lammps/test_lammps_spread_rules.py`.
