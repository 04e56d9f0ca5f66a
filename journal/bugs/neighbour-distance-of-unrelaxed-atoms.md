# A script's neighbour distance was that of its unrelaxed atoms

- **Found by** a comparison of a spread script with the same on one node: 3.06 Å against 3.01 Å.
- **It showed** worse with a poorer guess. Copper that `box/relax` took from 3.0 Å to 3.615 Å had a distance of 2.54 Å and 5.2 neighbours throughout its run. Spread, it had 12.
- **Cause.** The rehearsal measures the first shell at the first `minimize` or `run 0`, and skips minimisations. A spread script's set-up does them, and is measured at its end.
- **Fix.** If either came before the first run, the ranks measure the gap again where that begins, also after `clear`. Only the gap changes, so pictures keep their frame. A run that has passed that point keeps its distance.
- **Not built.** Minimising in the rehearsal would do that work twice, at each load. Measuring after each `minimize` would change the distance from step to step in a script that scans shapes or energies, so a script without a `run` keeps its first one.
- **Test.** `test_the_neighbour_distance_is_that_of_the_first_run` and the next in `tests/apps/lammps/test_lammps_on_one_node.py`.
