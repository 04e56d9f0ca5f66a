# The analysis got a widened box at an open face

- **It showed** as a slab's density of 7.99 g/cm³ for 9.14, from a `measure` function's `lengths`.
- **Cause.** `md` widens an open box until it holds all cells and atoms. Functions, the analysis's dumps and the centre of a cutting plane got that box. An earlier fix had passed the true volume to the RDF alone. `f` faces had the fault too.
- **Fix.** `System.true_box` is the one box that a user sees, and a snapshot's header notes it. A script whose function asks for an `s` face goes to LAMMPS unless `md` knows where LAMMPS has that face.
- **Test.** `test_the_analysis_has_lammpss_box_at_an_open_face`.
