# A script whose later box is small stopped midway

- **Found by** a model tester of the fixes to `md`.
- **It showed** as advice to lower an `rdf_distance` that nobody had set. The fix for a thin box had brought this.
- **Cause.** The new check treated default distances, which come from the first box, like given ones.
- **Fix.** The analysis takes as many periodic images as its distances need. A first fix shortened the defaults for that step, which changed the bins of g(r) and the meaning of a neighbour in silence.
- **Test.** `test_a_default_distance_stays_in_a_later_box_that_is_shorter_than_it` in `tests/apps/analysis/test_changing_boxes.py`.
