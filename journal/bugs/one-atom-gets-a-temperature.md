# A group of one atom was given a temperature

- **Found by** a review of `md`.
- **It showed** as `scale_to` giving the atom kT/2, `temperature` leaving it at rest, and a thermostat cooling it to a third, while the group's published temperature was 0.
- **Cause.** It counted one degree of freedom, to avoid a division by zero.
- **Fix.** The stage is refused as it begins. LAMMPS refuses `velocity scale` there too.
- **Test.** `test_a_group_of_one_atom_cannot_be_given_a_temperature` in `tests/apps/md/test_md_invariants.py`.
