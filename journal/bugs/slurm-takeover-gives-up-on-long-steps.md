# A takeover gave up on steps of a few minutes

- **Found by** a model tester of the operator's tools.
- **It showed** after ten minutes with steps of 240 s, when the job went back to step 0.
- **Cause.** One deadline covered a pause that takes up to four steps.
- **Fix.** The deadline runs only while the run neither computes nor advances, and its end keeps the copies.
- **Test.** `test_a_takeover_has_no_deadline_while_the_run_computes` in `tests/cluster/test_job_copies.py`.
- **Second attempt.** That at first let a task that hangs hold every later job. A changed program now takes its place as soon as the run has recovered (`test_a_takeover_that_hangs_in_the_earlier_program_goes_on_with_the_mended_one`).
