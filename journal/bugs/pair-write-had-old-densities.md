# `pair_write` after a run had old densities

An independent test of scripts found EAM's table 0.07 eV off. `single` takes the densities from the last call of LAMMPS's own code, which was the latest check, and a hook lifted the guard against that. The hook is gone. If a run's last call was not checked, LAMMPS's code now runs once at its end.

Tests: "a table" and "a table after a halt" in `test_lammps_vectorised.py`.

Still open: that call comes after a fix such as `deform` has moved the atoms, and the table is then off by as much as 0.011 eV in `test_a_table_after_a_changing_box`, which is expected to fail.
