# Another program went on from saved steps that had no result yet

**Found by** an independent test of the clients.

**How it showed.** `heating.py` published steps of `cooling.py`, and exited with 0.

**Cause.** Five places compared a program with its run, each in part. That for a run without results left out the name.

**Fix.** `continuing.decide` is one pure function, which answers new, continue, complete or a refusal. `run`, sweeps, `resume`, `submit --from` and Slurm jobs ask it before any order. A run is looked up with `Inspect`, which waits for the nodes, and not in a list that may lack it.

The same mistake was found for gangs. Their count of ranks is in their identity, so each seemed to have an identity, and no name was compared. That count no longer counts as one.

**Test.** `test_another_program_does_not_inherit_steps_that_have_no_result_yet` in `tests/client/test_going_on.py`. `tests/cluster/test_one_verdict.py` takes one table of edits through every command.
