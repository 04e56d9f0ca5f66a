# `save_atoms` turned every own array into floats

- **Found by** a model tester of the clients.
- **It showed** as two seeds that became one, and as complex values without their imaginary part.
- **Cause.** Every array without a known name was converted to `float64`.
- **Fix.** Own arrays keep their dtype, also beside a partition that gives an empty list. It costs nothing.
- **Test.** `test_own_arrays_keep_their_type_as_atoms_move_and_are_analysed` in `tests/apps/analysis/test_toolkit.py`.
