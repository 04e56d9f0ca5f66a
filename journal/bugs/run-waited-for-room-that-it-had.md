# A run waited for room that it had

**Found by** an independent test of the stored data, in two ways.

**How it showed.** After a restart, a step's file of 160 MB never fitted on a disk of 300 MB. Another run paused with 217 MB free and a documented reserve of 78 MB.

**Cause.** An earlier attempt's written copies went only once their step was published, which needed their room. And an archive kept an eighth of its size free for other runs, even if there were none.

**Fix.** Each new attempt removes the void copies of unpublished steps. An archive leaves free only what the other active runs need for a step, beside the reserve.
An independent test of that fix showed that a new home's repair then took the room in which its own run went on. So a repair leaves a second reserve while any run is active.

**Cost.** A run that is submitted after another has filled a disk to its reserve waits for room too.

**Test.** `test_void_files_go_before_their_step_is_analysed_again` in `tests/simulation/test_disk_errors.py`, and `test_a_run_s_files_may_take_all_but_the_reserve` in `tests/vault/test_vault_disk_faults.py`, with the test after it.
