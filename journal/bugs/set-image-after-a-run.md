# `set image` after a spread run gave other unwrapped positions

- **Found by** a model tester of the fixes to scripts.
- **It showed** as atoms near a periodic face that were a whole box off in `xu`, with exit 0.
- **Cause.** LAMMPS sets the flags of atoms that it has not yet wrapped, and `md` has wrapped them.
- **Fix.** `set image`, and `set x` along a periodic axis, keep a script on one node unless LAMMPS rebuilds its lists on every timestep.
- **Test.** `test_image_flags_that_are_set_after_a_run_are_those_of_lammps` in `tests/apps/lammps/test_lammps_spread_rules.py`.
