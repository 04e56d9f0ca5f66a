# A run's later steps filled the disk for good

- **Found by** an independent test of the storage.
- **It showed** as a run that stayed paused on a disk with room for 2.3 of its largest snapshots.
- **Cause.** Later steps left room for a step of the recent size, and the oldest was larger.
- **Fix.** They leave room for the largest step that the vault has seen of the run.
- **Test.** `test_later_steps_leave_room_for_the_largest_step_so_far` in `tests/vault/test_vault_disk_faults.py`.
- **Cost.** On a short disk, a run whose snapshots have shrunk saves fewer steps ahead.
