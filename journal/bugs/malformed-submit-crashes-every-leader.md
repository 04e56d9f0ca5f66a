# One malformed submission crashed every leader in turn

**Found by** a model tester of the clients.

**How it showed.** A checkpoint's step of 2^64 - 1 ended the controller, and the client's retries ended its successors.

**Cause.** The step was not checked, and the record made from it could not be encoded.

**Fix.** A checkpoint must be of one of the run's steps, and a run has at most 2^47.

**Test.** `test_a_checkpoint_of_no_step_of_the_run_is_refused`.
