# A script whose later box is small stopped midway

- **Found by** a model tester of the fixes to `md`.
- **It showed** as advice to lower an `rdf_distance` that nobody had set. The fix for a thin box had brought this.
- **Cause.** The new check treated default distances, which come from the first box, like given ones.
- **Fix.** A default that is longer than a side becomes half of that side for the step. It costs nothing.
- **Test.** `test_a_default_distance_follows_a_side_that_gets_shorter_than_it` in `tests/md_analysis/test_changing_boxes.py`.
