# A takeover went past missing results

- **Found by** a model tester of the operator's tools.
- **It showed** as "All 400 steps" and exit 0, with 352 lines.
- **Cause.** Its hosts had every piece but not every result, and a checkpoint only warns of that.
- **Fix.** Missing results count like missing pieces, before any checkpoint is written. No job ends with 0 on a folder with a gap, or on one that was emptied while its checkpoints stayed.
- **Test.** `test_a_job_does_not_call_a_folder_with_missing_steps_complete` in `tests/cluster/test_job_copies.py`.
