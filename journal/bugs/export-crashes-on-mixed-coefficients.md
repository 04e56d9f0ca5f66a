# `export` crashed where `lj/cut` mixes its coefficients

- **Found by** an independent test as a user.
- **It showed** as a traceback that ended in `BrokenProcessPool`.
- **Cause.** Under `write_data ... noinit`, LAMMPS mixes by a pointer that only a set-up sets.
- **Fix.** The conversion runs in the relocated LAMMPS, whose new memory is zero. A crash there is reported in a sentence, and a failed write too.
- **Test.** `test_mixed_coefficients_are_exported` in `tests/apps/lammps/test_lammps_export.py`.
