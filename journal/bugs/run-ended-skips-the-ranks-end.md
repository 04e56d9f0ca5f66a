# A result's `run_ended` skips what follows the ranks' loop

- **Found by** an independent test of gangs.
- **It shows** as a finished run without the file that `main` writes after its steps, and with an unreadable .zip that `main` had open.
- **Cause.** Ranks know only the program's `steps`. `run_ended` lowers those of the run's record, so they wait for a further step, and are killed as at a stop.
- **Still open,** and no fix was built. The last step may have ended before the result exists, so the ranks need a closing turn on all nodes, which the controller must await before the run counts as finished, also through recoveries. Waking them at their dismissal would run user code without cores, after the run has finished, and at each stop too.
- **Test.** `test_ranks_come_to_their_end_when_a_result_ends_the_run` in `tests/gang/test_files_of_ranks.py` is expected to fail.
