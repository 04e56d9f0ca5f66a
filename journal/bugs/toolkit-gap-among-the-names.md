# The block `first shell` stopped toolkit programs that loop over `step.names`

- **Found by** a model tester of an earlier fix.
- **It showed** as `KeyError`, an unexpected keyword, or `save() is called twice`, in step 0 of `metal` programs that 0.5.0 ran.
- **Cause.** `save_atoms` keeps the default neighbour distance in the snapshot, and every block of that was in `step.names`.
- **Fix.** `save(listed=False)` keeps a library's block out of `step.names`, by an empty block beside it. Such a block stays until it is replaced, since a program that hands on all its names cannot see it. A run of 0.6.0 goes on with the name listed, as its program may expect.
- **Considered.** A reserved name would have changed what `read_snapshot` gives.
- **Cost.** One empty block in each piece. In a new run, a program that insists on finding `first shell` in `step.names` stops.
- **Test.** The last three tests of `tests/apps/analysis/test_shells.py`.
