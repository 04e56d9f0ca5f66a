# With an `s` or `m` face, a barostat followed `timesteps_per_step`

- **Found by** an independent test of `md`.
- **It showed** as a pxx of 2.994 after one step of 200 timesteps, and 3.149 after twenty of 10. LAMMPS has 3.151.
- **Cause.** The barostat took the slab's thickness once, where the step began.
- **Fix.** It takes the atoms' extent with the sums of every timestep, as LAMMPS does under `neigh_modify check no`.
- **Test.** `test_a_barostat_follows_a_face_on_every_timestep_as_in_lammps` and `test_the_length_of_a_step_changes_only_rounding` in `tests/apps/md/test_md_invariants.py`. The latter found no other such dependence among 13 kinds of stage.
- **Cost.** One more reduction in each timestep of such a stage.
