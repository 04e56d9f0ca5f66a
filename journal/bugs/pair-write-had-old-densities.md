# `pair_write` after a run had old densities

An independent test of scripts found EAM's table 0.07 eV off. `single` takes the densities from the last call of LAMMPS's own code, which was the latest check, and a hook lifted the guard against that. The hook is gone. If a run's last call was not checked, LAMMPS's code now runs once at its end.

Tests: "a table" and "a table after a halt" in `test_lammps_vectorised.py`.
