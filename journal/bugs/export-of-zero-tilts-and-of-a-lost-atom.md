# An export dropped zero tilts, or came from after the script's error

- **Found by** a model tester of exports.
- **It showed** as a data file without `0 0 0 xy xz yz`, which LAMMPS then refuses to shear. And a spread script that had lost an atom by timestep 180 exported timestep 200.
- **Cause.** A snapshot noted the tilts, and not the kind of box. `md` went on to the step's end after a loss.
- **Fix.** The header has tilts whenever the box is triclinic. The failed step saves the atoms of the pause at which the loss showed.
- **No fault,** though reported with them: a thin box's pressure under `boundary p p s`. For two layers of copper, LAMMPS itself gives -79,946 bar with its default lists and -67,784 with `check no`, since its faces move only at a rebuild. A run file of `md` has the second meaning. A script of the first kind goes to LAMMPS.
- **Tests.** `test_so_has_its_export`, `test_a_spread_run_that_loses_an_atom_exports_the_timestep_of_its_error` and `test_a_thin_open_box_has_the_pressure_of_lammps`, in `tests/apps/lammps/`.
