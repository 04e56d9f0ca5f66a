# An inline run failed while its last rank was still at work

- **Found by** an independent test of gangs.
- **It showed** when an MPI rank worked on for 30 s after another had left `main`.
- **Cause.** Inline ranks lack the preloaded library, so nothing counts their yields, and work looked like a wait in MPI.
- **Fix.** Once a rank has left, the launcher stops each of the others for a moment every second, and sees which library it is in. Sleeping and writing count as work too.
- **Test.** `test_an_inline_rank_may_work_on_after_its_loop` in `tests/gang/test_ends_of_ranks.py`.
