# Strain and vacancies saw gaps where there were none

- **Found by** a model tester, before any release had it.
- **It showed** as NaN where 0.9.1 agreed with OVITO. Vacancies were missing in up to 29% of the steps of a large sample that flowed while a side grew by 1 to 3%. Strain was missing after slip on the box's face, if that side had changed at all.
- **Cause.** The span of 512 witnesses varies by about 1.3% as they mix, which passed for a gap of that size. And atoms that had missed a change of a tilt were taken to have missed that of the length too.
- **Fix.** A gap within that noise counts only if the atoms on each side of it have moved as one: none of 2,400 random trials without a gap now has one, against 201. The fit tells which part of the box's change was missed, and only a length opens a gap.
- **Test.** `test_a_long_box_that_flows_as_it_stretches_is_not_taken_to_have_a_gap` and `test_slip_on_the_face_of_a_box_that_stretches_with_its_atoms_has_its_strain` in `tests/apps/analysis/materials/test_flips_and_remaps.py`.
