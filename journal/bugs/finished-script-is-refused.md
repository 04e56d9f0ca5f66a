# A finished `lj/cut` script counted as another program

- **It showed** as "all the steps of another version of this program" for the same command.
- **Cause.** A manifest lists the packages that happen to be loaded. The second start reused the translation, and so never loaded LAMMPS.
- **Fix.** Packages say what nodes need, and no longer tell versions of a program apart.
- **Test.** `test_a_finished_script_that_needs_no_lammps_on_nodes_is_the_same_again`.
