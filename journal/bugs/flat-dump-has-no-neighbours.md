# A dump of a two-dimensional run had no neighbours

- **Found by** an independent test of the analysis.
- **It showed** as a coordination of 0, and a g(r) of zeros.
- **Cause.** Every dump had three dimensions.
- **Fix.** A dump whose atoms stay at z = 0 in a periodic box has two, and its first line says so. `dimensions` overrides that.
- **Test.** `test_a_plane_is_measured_in_two_dimensions_however_thick_its_box_is` in `tests/apps/analysis/test_invariance.py`.
