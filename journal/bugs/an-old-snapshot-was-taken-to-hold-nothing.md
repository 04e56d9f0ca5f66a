# An old snapshot was taken to hold no state

**Found by** an independent test of the clients.

**How it showed.** From a snapshot of 0.9.1, `keep_state` began at rest, and a restart file had the timestep 0.005 for 0.002.

**Cause.** A header without `held` meant both "nothing to hold" and "not noted".

**Fix.** Each header now has it. Without it, both are refused if the run had stages, groups or couplings, unless its folder's `run.json` shows that 0.10.0 made the step. The old state cannot be read, since its layout follows the parent's run file.

**Cost.** A header is about 20 bytes longer, so snapshots of `md` have other digests than under 0.10.0.

**Test.** `test_a_snapshot_that_may_not_tell_its_state_is_not_taken_for_one_at_rest` in `tests/apps/lammps/test_lammps_branches.py`.
