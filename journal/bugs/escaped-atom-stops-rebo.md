# An escaped atom stopped REBO

- **Found by** a model tester of `md`.
- **It showed** as "Too many neighbor bins".
- **Cause.** LAMMPS bins all the space between a domain's atoms.
- **Fix.** Groups far outside the box, and out of reach of all others, are moved beside it for the call.
- **Test.** `tests/apps/md/test_md_misreadings.py`.
