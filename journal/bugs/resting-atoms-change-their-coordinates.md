# Frozen atoms jumped to the opposite face, or off their plane

- **Found by** an independent test of `md`.
- **It showed** as a later stage's group with a whole layer too many or too few, and likewise in a script's `dump_modify thresh`.
- **Cause.** `Space.enter` rounds periodic coordinates to a coarser grid, and the low face upwards. `leave` returned the rounded number, wrapped at the rounded face, also for an atom that had not moved.
- **Fix.** An atom's row carries the coordinates that it came with, and leaves with each that it has not changed. Pieces, pauses, exports and branches all get their atoms from `leave`. A change is noted in every copy when a step ends, or an atom that came back to the very same place would differ between a resumed run and an unbroken one.
- **Test.** `test_an_atom_that_does_not_move_keeps_its_coordinates` in `tests/apps/md/test_md_invariants.py`.
- **Cost.** A row has 18 doubles instead of 15. Snapshots are unchanged.

Rounding the face downwards would have mended the jump, but not the planes at the ends of a region. Moves are still rounded to some 1e-15 of the box's length, so a minimization cannot get closer than that. It publishes the `force_norm` that it has reached.
