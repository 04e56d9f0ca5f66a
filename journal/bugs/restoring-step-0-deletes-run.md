# Restoring step 0 deleted the run

**Found by** a model tester of the clients.

**How it showed.** After all lines were removed, as `verify` advises, `lockstep run` deleted the finished run from the nodes and simulated another.

**Cause.** With no line in the folder, a run with another bundle digest counted as abandoned, and a resume's bundle lacks the prepared inputs.

**Fix.** A run that has published anything is never deleted. The program is checked against the run's record as it is against a folder with lines. To start again with other settings, the user must now empty the folder. Emptying also deletes only the names that Lockstep puts in `.lockstep/`.

**Test.** `test_all_lines_come_back_from_the_nodes_and_no_other_program_takes_their_place` in `tests/client/test_local_folder_history.py`.
