# `resume` could leave a run stopped

**Found by** a model tester of the clients.

**How it showed.** During a pending pause it succeeded, and the run paused. With a file that then failed to upload, it left a running run cancelled.

**Cause.** The leader takes a resume of an active run as done, and the client cancelled before the upload.

**Fix.** The client waits for the pause to take effect, and resumes the old program if the new one fails. The first fix also waited when it was given a mended file, and so hung behind a task that never ended, as a model tester of the change found.

**Test.** `test_a_resume_outlasts_a_pause_that_is_under_way` in `tests/client/test_fetching_truly.py`.
