# Late stresses forgot a part's weights for bonded pairs

With `pair_modify pair STYLE special ...` in a hybrid, `compute stress/atom` was wrong, while forces, energies and pressure were right. A comparison of 70 charged scripts with plain LAMMPS found it.

A stand-in computes the atoms' stresses only once they are read. A hybrid sets a part's weights only while it calls that part, so the late call used those of `special_bonds`.

The stand-in now keeps the weights with the positions, and puts both back for that call.
