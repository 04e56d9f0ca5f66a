# `allsum` of empty lists gave `None`

- **Found by** a model tester of researchers' programs.
- **It showed** as a `TypeError`, or as `null` in a result. A block that was `None` was left out of a sum.
- **Cause.** `None` stood for a partition without blocks.
- **Fix.** That has a mark of its own. The sum of nothing is 0.0, and `None` is an error. It costs nothing.
- **Test.** `test_the_sum_of_nothing_is_zero` in `tests/model/test_published_values.py`.
