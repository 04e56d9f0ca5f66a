# A backup of the ledger called a run finished that a resume had extended

- **Found by** a model tester of the core. A model reader saw that `Run.wait()` ignored the leader's doubts altogether.
- **It showed** after a restore of the ledger, while the only nodes that were up had missed the resume. `fetch` wrote the old steps and exited with 0.
- **Cause.** One node could vouch for a finished run, so that its results could be had from a last machine.
- **Fix.** A finished run needs the same quorum as any other. The results of a last machine still arrive, with the last snapshot, and only the word "finished" is withheld. `wait()` and followers wait, and the run's status names the silent nodes.
- **Not built.** The last machine and the ledger hold the same bytes whether the others died or went on, so no rule can spare the one case and catch the other. To make every holder confirm a resume would let one dead node block it.
- **Cost.** If a leader has heard only one of a finished run's machines, `fetch` takes 20 s longer and exits with 1, until a second is back or the others are given up.
- **Test.** `test_a_backup_does_not_deny_the_steps_that_a_later_resume_added`, and `tests/client/test_silent_nodes.py` on real processes.
