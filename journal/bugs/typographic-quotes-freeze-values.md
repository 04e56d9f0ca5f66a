# Typographic quotes froze what `fix print` wrote

- **Found by** an independent test of scripts.
- **It showed** as the same numbers on every line.
- **Cause.** LAMMPS replaces such characters before it substitutes, and Lockstep did so afterwards.
- **Fix.** All that reads a line takes `Line.code`, which follows LAMMPS's order. `Line.text` stays as written, so stored runs keep their identity. `md` also substituted within quotes inside a printed text, which LAMMPS does not.
- **Test.** `test_random_lines_read_as_in_lammps` in `tests/apps/lammps/test_lammps_parsing.py`.
