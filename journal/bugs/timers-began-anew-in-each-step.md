# `fix balance ... weight time` failed in a run's second step

- **Found by** a benchmark on 32 ranks, which ended with `Balance weight <= 0.0`.
- **Cause.** Each part of a `run` cleared LAMMPS's timers, while the fix kept their sum as of its last look. So its differences were too small or negative. The log's `Performance` line likewise divided the whole run's timesteps by its last step's time, and the column `cpu` began anew in each step.
- **Fix.** Only a run's first part clears the timers, and the later ones start their clocks from the total so far.
- **Test.** `test_timers_go_on_from_step_to_step` in `tests/apps/lammps/test_lammps_gang.py`.
