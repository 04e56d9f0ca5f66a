# Slip in a tall box was taken for a flip

- **Found by** a model tester.
- **It showed** as 152 vacancies for 184, under `flip no`, with a shear of 0.6 sides in each step.
- **Cause.** Once the atoms had slipped they could not overrule the least change of the tilt, which was a flip.
- **Fix.** LAMMPS tells its flips. A dump that leaves one open has no numbers. See [the design](../following-the-reference.md).
- **Tests.** `test_a_script_is_followed_through_any_flips_and_slip` and those after it, in `tests/apps/analysis/materials/test_flips_and_remaps.py`.
