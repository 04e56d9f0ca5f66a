# The check of a kernel overwrote the atoms' energies

An independent test of scripts dumped `compute pe/atom` beside `fix numdiff`, and found an atom 2e-3 eV off. A check fell on a call with displaced atoms, and LAMMPS's style tallied their energies over those of the timestep. The check now puts them back.

Test: "a check amid displaced atoms" in `test_lammps_vectorised.py`.
