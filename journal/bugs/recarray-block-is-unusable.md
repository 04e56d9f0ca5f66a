# A `np.recarray` from a neighbour failed inside NumPy

- **Found by** a model tester of the fixes for programs.
- **It showed** as a `TypeError` at the first field, while `--inline` ran.
- **Cause.** NumPy imports `numpy.rec` late. Until then cloudpickle copies the class whole, and reading it makes a second one.
- **Fix.** A NumPy class's module is imported before it is pickled. It costs nothing.
- **Test.** `test_a_record_array_names_numpys_class` in `tests/bundle/test_same_program_everywhere.py`.
