# In two dimensions, strain counted an atom's images along z

- **Found by** an independent test of the analysis.
- **It showed** as a `d2min` of 2.6 instead of 0.04.
- **Cause.** The reference took LAMMPS's periodic z at its word.
- **Fix.** `System.imaged` has the axes with images, for the halo and the reference alike.
- **Test.** `test_a_plane_is_measured_in_two_dimensions_however_thick_its_box_is` in `tests/apps/analysis/test_invariance.py`.
