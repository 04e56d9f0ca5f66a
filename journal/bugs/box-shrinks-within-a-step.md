# `md` stopped if one side shrank to a seventh within a step

- **Found by** an independent test of `md`.
- **It showed** as a compression of a gas that failed midway.
- **Cause.** Atoms keep the coordinates of the step's first box, where the lists must reach ever farther, along all axes, until the images have no room.
- **Fix.** Once a side has shrunk to half, the workers end the timestep as they end a step, and take the present box as their frame. All decide that from the same numbers, so no digit follows the cores.
- **Test.** `test_a_box_may_shrink_to_a_fraction_within_a_step` in `tests/apps/md/test_md_invariants.py`.
