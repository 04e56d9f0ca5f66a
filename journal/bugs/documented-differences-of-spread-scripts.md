# Spread scripts knowingly differed from LAMMPS

- **Found by** the project's own records, which admitted it.
- **It showed** as other pressures with an `s` face, an atom that flew on beyond an `f` face, longer timesteps of `dt/reset` under `langevin`, and a barostat beside other integrators.
- **Cause.** `md` does not know when LAMMPS rebuilds its lists, and orders some fixes otherwise.
- **Fix.** An atom beyond an `f` face stops the run. The others keep the script on one node, the `s` face only if something depends on its place and LAMMPS does not rebuild on every timestep. A new LAMMPS now has the same margin at that face.
- **Test.** `test_it_stays_on_one_node_even_if_the_trial_is_blind` in `tests/apps/lammps/test_lammps_spread_rules.py`, and `test_an_atom_beyond_a_fixed_face_stops_the_run_as_in_lammps`.
