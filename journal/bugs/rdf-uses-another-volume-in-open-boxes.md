# g(r) used another volume in an open box

- **Found by** a model tester of `md`.
- **It showed** as a slab's g(r), 3.4 times that of LAMMPS.
- **Cause.** It took the volume of the box that is widened for pictures.
- **Fix.** It takes the published volume.
- **Test.** `tests/apps/analysis/test_changing_boxes.py`.
