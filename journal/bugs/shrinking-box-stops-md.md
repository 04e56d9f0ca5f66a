# A box that shrank stopped `md`

- **Found by** a model that read the project's records.
- **It showed** as a stop when the box shrank by over 10% in a step, or when a partition became narrower than the cutoff or than a distance of the analysis.
- **Cause.** Lists reach a fixed distance in the step's first box. The analysis heard only from the 26 next cells.
- **Fix.** A step that uses up the skin gets a [second try](hard-collision-stops-md.md). The analysis takes as many layers of cells and of periodic images as its distances need (`Around`).
  A user's function gets all atoms along an axis whose cells are narrower than its reach. Narrow partitions cost more messages.
- **Test.** `tests/apps/md/test_md_shrinking.py`, `tests/apps/md/test_md_second_try.py` and `tests/apps/analysis/test_changing_boxes.py`.
