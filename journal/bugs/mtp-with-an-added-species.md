# An MTP with an added species gave each species another's energy

An independent test of `md` trained a potential with MLIP 3 on one species, and then on two. 256 atoms had -1250.28 eV, and in LAMMPS -1606.62. MLIP 3 puts a new species last, in `radial_coeffs` and in `species_coeffs`. The reader found the first by their labels, and took the second by position. The check before a run shares the reader.

The labels now give the order of both. MLIP 2 ignores them, so behind its `mlip.ini` such a file could mean two things and is refused. MLIP 3's keys `min_val`, `max_val` and `basis_size` are read too.

Test: `test_mlip_3_puts_an_added_species_last_and_has_other_keys`, against conda-forge's LAMMPS.
