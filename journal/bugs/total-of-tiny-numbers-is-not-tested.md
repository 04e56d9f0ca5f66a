# A `total` of tiny numbers, or of no atoms, passed for a sum

- **Found by** an independent test of the analysis.
- **It showed** as a mean in joules, and a volume, multiplied by the number of partitions.
- **Cause.** The test allowed any difference under 1e-9, and had nothing to cut in a function without arrays.
- **Fix.** Such a difference passes only if nudging the atoms changes the result by as much, which tells rounding from small units. A function without arrays must give 0.
- **Test.** `test_so_does_a_mistake_in_tiny_numbers_or_a_total_of_no_atoms` in `tests/apps/analysis/test_surroundings.py`.
