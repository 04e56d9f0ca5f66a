# `zbl` got no kernel if its last line had two elements

An independent test of everyday use found it. To fill in the types that a hybrid may lack, each type's own pair got the last line's two charges, which LAMMPS refuses. It now gets the first one twice.

Test: "two charges last" in `test_lammps_vectorised.py`.
