# A `minimize` was never cut into steps

- **Found by** the project's own records, which admitted it.
- **It showed** as one step for a minimisation of any length, which a fault or the end of a batch job began again.
- **Cause.** Only `run` could pause, and a run's number of steps was fixed.
- **Fix.** On one node, `minimize` is issued in parts, as `run` is. `sd`, `quickmin` and `fire` keep all their state in the heap, and `cg` loses only its search direction, which a hook puts back. The results are LAMMPS's to the last bit.
  If `fix halt` fires in a part's last iteration, LAMMPS would ignore the next part, so the hook itself begins the iteration that ends the search.
  Short minimisations stay in the step of the next run, so most scripts keep their steps. Progress is counted against the most iterations that the script allows.
  `fire` with `integrator leapfrog` sets its velocities at each entry, and otherwise does what `eulerimplicit` does, so its later parts run as that.
- **Still open.** `hftn` keeps its trust radius and its iteration count on the stack. When it was issued in parts, it ignored their ends and ran past its limit. It is cut only between commands, as is `leapfrog` beside a `fix halt`, which would enter it again. A spread script minimises before its run begins, or within one task, and saves nothing meanwhile.
- **Test.** `tests/apps/lammps/test_lammps_minimize.py`, in which `test_hftn_is_cut_into_steps` is expected to fail.
