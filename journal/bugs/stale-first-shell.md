# Partitions disagreed about the neighbour distance

The toolkit keeps the default neighbour distance in a block with a row for each atom. `save_atoms` restored it in
partitions that had been empty, but the analysis read only its own partition's block. A program that moved its atoms
itself, into a partition that began empty, got 3.2 Å there and 4.2 Å elsewhere. A lead slab's coordination fell from 11 to 0.

The analysis now takes the largest value of all partitions, by the same function as `save_atoms`.
