# ACE's plain embedding had another formula near a density of zero

An independent test of `md` found a force 3% off LAMMPS's for an atom that leaves a cluster, under `npoti: FinnisSinclair`. The blend into a straight line had the fourth power of the density, and LAMMPS has the third. The plain evaluation had the same mistake, so the check agreed. A negative `prehc` also lost its sign under `zbl`, where LAMMPS keeps it. Both now follow LAMMPS.

Tests: `test_an_embedding_where_its_density_all_but_vanishes`, and the variant "attracting nuclei" of `test_ace_agrees_with_lammps`.
