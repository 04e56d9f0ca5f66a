# MEAM's kernel differed from LAMMPS under a thin skin

An independent test of scripts found forces 0.2 eV/Å off after 60 timesteps with `neighbor 0 bin`, and 0.05 with `neighbor 0.3 bin` and `delay 10`. An atom screens a pair from up to 1.04 cutoffs away, so it may be in the list of only one of the pair's atoms. LAMMPS then screens by that of one, and the kernel by each one's.

Before each call, `screening.h` now looks for such an atom, and if there is one LAMMPS's code does that call. Only atoms that have covered half of the skin's slack are searched, so a usual skin costs a pass over the positions. [The costs](../checking-a-scripts-kernels.md) are measured.

Test: `test_meam_screens_by_the_lists_that_lammps_does`.
