# A checkpoint got the program of a resume that came meanwhile

- **Found by** a model tester of the clients.
- **It showed** as a success, and later as "bundle.zip is damaged".
- **Cause.** The download took the run's present program, and nothing compared it with the checkpoint's head.
- **Fix.** The command fails, and writes nothing.
- **Test.** `test_no_checkpoint_gets_the_program_of_a_resume_that_came_meanwhile` in `tests/client/test_fetching_truly.py`.
