# With `adaptive_dt`, the digits of a symmetric system followed the cores

- **Found by** an independent test of `md`.
- **It showed** as other last digits on 2 x 2 cores than inline, for a sphere at rest under `berendsen`.
- **Cause.** Ties between atoms that allow the same timestep go by the id, which `pacing._find` never wrote.
- **Fix.** It writes the id.
- **Test.** `test_of_atoms_that_allow_the_same_timestep_the_pacer_does_not_follow_their_order` in `tests/apps/md/test_md_invariants.py`. A first test, of whole runs on inline ranks, passed without the fix.
