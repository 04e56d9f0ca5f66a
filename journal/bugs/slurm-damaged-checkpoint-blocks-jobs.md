# Some damage to the newest checkpoint failed every later job

- **Found by** a model tester of the operator's tools.
- **It showed** with a missing `bundle.zip`, or one changed character in the hash chain.
- **Cause.** The job fell back only on some kinds of damage, and blamed a wrong chain on the output folder.
- **Fix.** `origins.load` checks the head against the folder's name, the bundle and the pieces. A chain that the folder lacks counts as damage if an earlier checkpoint fits.
- **Test.** `test_a_damaged_checkpoint_stops_neither_later_ones_nor_the_next_job` in `tests/cluster/test_job_copies.py`.
