# An `&` within triple quotes joined nothing

- **Found by** an independent test as a user.
- **It showed** as two rows of a table for LAMMPS's one.
- **Cause.** Open triple quotes won over a final `&`, and empty rows were kept.
- **Fix.** `Line.code` joins and drops them as LAMMPS does.
- **Test.** `test_random_lines_read_as_in_lammps` in `tests/apps/lammps/test_lammps_parsing.py`.
