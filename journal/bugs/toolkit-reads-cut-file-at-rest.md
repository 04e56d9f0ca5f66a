# The toolkit made up velocities

- **Found by** a model tester of the toolkit.
- **It showed** as atoms at rest from a `write_data` file that was cut before its `Velocities`. An XYZ file's velocities were taken in any unit.
- **Cause.** Both checks were in the program of `md`, which the toolkit does not use.
- **Fix.** The lost velocities are NaN, since a program may not need them. A `metal` system needs `velocity_units`, as in `md`.
- **Test.** `tests/apps/analysis/test_toolkit.py`.
