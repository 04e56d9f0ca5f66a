# A new run stopped with "result 0 may have been seen"

- **Found by** a story in the simulation.
- **It showed** if the ledger was restored from the moment of a submission, and the keepers had restarted before they heard of the run.
- **Cause.** Such keepers look like keepers with emptied disks, so no node can rule out that the run has published.
- **Fix.** The client can. It says that it has made up the id, and has yet to end the upload. The leader then knows its record to be the latest.
- **Test.** `test_a_run_whose_submission_only_a_restored_ledger_knows_starts_without_a_resume`.
