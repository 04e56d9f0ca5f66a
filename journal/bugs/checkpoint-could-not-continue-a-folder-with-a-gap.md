# A checkpoint could not continue a folder whose last results were lost

**Found by** an independent test of the operator's tools.

**How it showed.** `submit --from --out` asked for a fetch that could not succeed.

**Cause.** It wanted the line of the checkpoint's own step, and its own fetch stopped at the first gap.

**Fix.** That fetch goes past gaps. If the folder is of the checkpoint's run, a gap at its step gets the result's hash from the checkpoint. So the next result is still checked against the chain.

**Test.** `test_a_checkpoint_continues_a_folder_across_a_gap` in `tests/client/test_going_on.py`.

**Cost.** If silent nodes bring those results back, they must be fetched from the old run into another folder.
