# A takeover with a late host moved the run to hosts that no note named

- **Found by** a model tester of the operator's tools, under Slurm.
- **It showed** in three jobs. The second waited for a slow host, and was cancelled. Meanwhile the earlier run had recovered and moved to new hosts. The third had every host that the notes named, found pieces lost, and replaced all steps. In the same wait, a program that its user had just mended ran on in its old form, even to its end.
- **Cause.** The job noted its hosts, paused the run and changed its program only once every host had started.
- **Fix.** It notes the hosts first. While it waits, it pauses the run once that has recovered, or cancels it if the program has changed, and resumes it with the new one later.
- **Found later,** by a model tester of this fix: if that job was killed and the change taken back, the next job left the run cancelled, and called its copies out of date. A job now resumes any cancelled run.
- **Cost.** A start that fails leaves all its hosts noted as holders.
- **Test.** `test_the_run_neither_goes_far_nor_moves_unnoted_while_a_host_is_late` in `tests/cluster/test_job_takeovers.py`, and the next.
