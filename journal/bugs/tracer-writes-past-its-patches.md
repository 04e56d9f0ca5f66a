# The ray tracer wrote past the end of its patches

**Found by** an independent test of the faster frames, before any release had the fault.

**How it showed.** Thumbnails of 32 × 32 pixels with one sample, of atoms smaller than a pixel, corrupted the heap. The worker aborted four times, and the run failed.

**Cause.** The tracer fills in a patch before it knows whether any ray ended there, which spares a branch. It had room for one patch for each ray, and so none for that attempt once every ray of a row had met another atom.

**Fix.** One more row. It costs nothing. The other lists that are written ahead in this way, in `far_blockers.py`, were read again and have that room.

**Test.** `test_a_square_with_an_atom_for_each_ray_leaves_room_to_try_another_patch` in `tests/apps/analysis/test_frames.py`.
