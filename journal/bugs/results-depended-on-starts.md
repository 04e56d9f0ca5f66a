# A rewritten restart file made results depend on where ranks started

**Found by** an independent test of the operator's tools.

**How it showed.** A Slurm job called a deterministic gang's repeated steps different.

**Cause.** The first step of each start published a copy of each rewritten file.

**Fix.** A file's entry records what steps do to it (`files/afresh.py`). The first version lost a list that each step dumps anew, which a test of the change found.

**Cost.** A needless copy is still possible where a start meets a file's first or only truncation.

**Tests.** `test_a_file_that_steps_rewrite_gives_the_same_results_with_any_starts` and `test_what_each_start_collects_anew_is_all_kept`.
