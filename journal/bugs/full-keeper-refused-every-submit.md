# One full disk made every submit fail

**Found by** an independent test of storage.

**How it showed.** `submit` failed after 20 s, four times, beside three empty nodes.

**Cause.** The leader never replaced a keeper that was up. It cannot go by free space, since it does not know the size of the upload.

**Fix.** The client names the keepers that have turned it down three times, and the leader replaces them if two other machines are there.
A second test kept the disk so full that the record had no room. Each refusal then took 10 s, so a slow one now counts as three.

**Test.** `test_a_keeper_that_turns_the_program_down_is_replaced` in `tests/simulation/test_racks.py`, and `tests/faults/test_tasks_on_full_disks.py`.
