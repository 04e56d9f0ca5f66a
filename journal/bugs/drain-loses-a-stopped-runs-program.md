# A drain ended before a stopped run's program was copied

- **Found by** a model tester of the operator's tools, on real processes.
- **It showed** with a run that was paused in the queue, and a program that took long to copy. Both keepers were called drained while only they had it.
- **Cause.** A new keeper waited for the program before it reported only if the run was queued.
- **Fix.** It does so for a stopped run too, unless every node has answered that it lacks the program.
- **Cost.** Such a drain takes as long as the copy.
- **Test.** `test_a_drain_waits_for_the_program_of_a_run_that_was_stopped_in_the_queue` in `tests/simulation/test_unstarted_runs.py`.
