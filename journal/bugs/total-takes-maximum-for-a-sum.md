# A maximum over a solute passed for a sum

- **Found by** a model tester of the fixes to `md`.
- **It showed** as the sum of four partitions' maxima, with exit 0.
- **Cause.** The test cut the atoms into a first and a second half, and the first had no solute.
- **Fix.** The halves are mixed by the golden ratio. It costs nothing. A partition with only one such atom still cannot tell.
- **Test.** `test_a_maximum_over_the_last_atoms_is_no_sum` in `tests/apps/analysis/test_changing_boxes.py`.
