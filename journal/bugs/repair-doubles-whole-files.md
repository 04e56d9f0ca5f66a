# Repairing a folder wrote steps twice into whole/

- **Found by** an independent test of the clients.
- **It showed** as a dump with 10 frames for 7, after lines were removed from results.jsonl and fetched again.
- **Cause.** The noted step went back, and the noted sizes stayed, so the files counted as whole up to that step.
- **Fix.** The sizes are forgotten when the results have become shorter.
- **Test.** `test_steps_whose_lines_were_removed_come_only_once` in `tests/client/test_whole_files.py`.
