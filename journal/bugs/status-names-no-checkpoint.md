# The status of a run that had lost a piece named no checkpoint

**Found by** an independent test of the storage, which saw it twice.

**Cause.** The leader noted a finished checkpoint only with the run's next saved or published step. After a loss within that step, the record named the checkpoint before it, or none.

**Fix.** It notes one as soon as the keeper reports it, for one more commit.

**Test.** `test_a_checkpoint_is_noted_although_no_further_step_ends` in `tests/simulation/test_status_facts.py`. Whether this explains both sightings is not known.
