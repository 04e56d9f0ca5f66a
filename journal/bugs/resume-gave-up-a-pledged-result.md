# A resume after any failure let a seen result be replaced

**Found by** a review of the code that repeats orders. That code was sound: it never resumes a failed run, and a checkpoint whose hold it ends begins again.

**How it showed.** A result was lost with the ledger and a disk. Before it was computed again, a task failed the run. After `resume`, a different result took its place without a stop.

**Cause.** Every resume of a failed run counted as consent to replace the next pledged result.

**Fix.** Only a resume of a run whose error asks for that consent gives the pledges up.

**Test.** `test_a_resume_after_another_failure_gives_up_no_result` in `tests/simulation/test_unheard_results.py`.
