# A result's `run_ended` skipped what follows the ranks' loop

- **Found by** an independent test of gangs.
- **It showed** as a finished run without the file that `main` writes after its steps, and with an unreadable .zip that `main` had open.
- **Cause.** Ranks knew only the program's `steps`. `run_ended` lowers those of the run's record, so they waited for a further step, and were killed as at a stop.
- **Fix.** Each turn says whether its step is the run's last, also in inline runs. `begin_step` then returns `None`, and the ranks end within that turn, as after the program's own last step.
- **A wrong guess** was that the last step may be over before the result exists, which would need a closing turn. But it is the first step that must wait for that result, so every node has the shortened record when it begins it.
- **Test.** `test_ranks_come_to_their_end_when_a_result_ends_the_run` in `tests/gang/test_files_of_ranks.py`.
