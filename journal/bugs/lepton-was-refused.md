# Lepton's formulas were refused

An independent test of scripts found that Colvars's `customFunction` and the `lepton` styles were refused for a call of `mmap`. It came from Lepton's compiler, whose code an image cannot hold. That compiler is now skipped, as PLUMED's is, and Lepton interprets its formulas.

Tests: "a custom function" and "lepton" in `test_lammps_colvars.py`.
