# On one node, `centrosymmetry` was NaN at the defects of a wide lattice

- **Found by** a model tester of the physics.
- **It showed** as solid argon that looked perfect although it had a vacancy.
- **Cause.** A script on one node has 5 Å for the analysis's cutoff, which ends before argon's second shell.
- **Fix.** Centrosymmetry looks at least twice as far as the measured gap behind the first shell. The other defaults stay, so that a resumed run keeps its g(r), and the manual now gives them.
- **Cost.** A longer search: 6.2 Å in copper.
- **Test.** `test_centrosymmetry_finds_a_vacancy_in_a_wide_lattice` in `tests/apps/lammps/test_lammps_views.py`.
