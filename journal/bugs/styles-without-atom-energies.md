# Styles without energies of single atoms were refused

- **Found by** an independent test as a user.
- **It showed** for a slab of dipoles, with an error that LAMMPS never gives for that script.
- **Cause.** Lockstep always added a `compute pe/atom`.
- **Fix.** The rehearsal begins again without it when LAMMPS says so. Only an analysis that needs those energies is then refused.
- **Test.** `test_a_style_need_not_have_energies_of_single_atoms` in `tests/apps/lammps/test_lammps_rehearsal.py`.
