# Coincident atoms dropped the kernels

An independent test of scripts had a `run 0` before `delete_atoms overlap`. LAMMPS's own forces were not finite, the check blamed the kernel, and the script lost its kernels for good. Now LAMMPS's code computes such a call, and the next is checked too. That holds only if the call is the first or the one before it was checked, since an unchecked kernel could have spoilt the positions. Otherwise the kernels are still dropped, which costs only speed.

Test: `test_the_kernels_stay_after_atoms_have_coincided` in `test_lammps_rare_scripts.py`.
