# With over 26 groups, an added atom took a lost one's starting point

- **It showed** as an `msd` of 0.00564 for 0.000638, without a warning.
- **Cause.** Atoms that stay were marked with one fixed group bit, and a script that might come near that bit was not watched.
- **Options.** `fix property/atom` and `fix store/state` would appear in the script's restart files. The image flags have no bit that LAMMPS ignores.
- **Fix.** The mark is the highest bit that no group has. If LAMMPS's 32 are all taken, a script whose analysis follows atoms is refused before its first step.
- **Test.** `test_an_added_atom_counts_anew_although_it_has_the_id_of_one_that_has_gone`.
