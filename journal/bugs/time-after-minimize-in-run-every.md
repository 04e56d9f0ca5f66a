# `run ... every` went on otherwise than LAMMPS after a `minimize` or a `run` among its commands

- **Found by** a model tester of LAMMPS scripts.
- **It showed** as a time of 0.25 in place of 0.3. Fixes such as `setforce` and `langevin` also gave other trajectories.
- **Cause.** Such a command clears LAMMPS's flag that a run is going on, and the later turns then set up neither the integrator nor the fixes. Lockstep issued each turn as a run of its own, which raises the flag.
- **Fix.** Those turns run with the flag cleared. On threads a fix clears the forces, so a hook still sets that one up.
- **A failed attempt** kept such scripts on one thread. A model tester of the fix showed that the rehearsal missed some, and refused `threads` for others that only printed the word `run`.
- **Test.** `the time after a minimisation` and `fixes that miss their set-up` in `tests/apps/lammps/test_lammps_files_and_loops.py`, and `test_a_run_within_every_goes_on_threads_as_on_one` in `tests/apps/lammps/test_lammps_styles.py`.
