# An older `steer` overrode a newer one

**Found by** a review. It was a known issue.

**How it showed.** A running run took `k=1` from five steps after its last result, and stopped before that. `k=2` then got the next step, and gave way to `k=1` a few steps later.

**Cause.** Changes added up in the order of their steps.

**Fix.** A change that is made while an older one has a later step is marked `overrides`, and is added after all that were made before it. So the newest wins from its step on, whether the steps were named or given.
Unmarked changes add up as they did, so stored runs and `steering.json` files keep their meaning.

| Option | Outcome |
|---|---|
| Add all changes up in the order in which they were made | No new field, but a stored run would change its settings at its next step, and a rerun from its file would give other bytes. Not built. |
| Repeat the new change at each later step | No new field. But after 200 planned camera steps, the second `steer` would pass the limit of 16,384 characters. To repeat only for the same keys is wrong, since a `colour` drops a `colour_range`. Not built. |
| Let a named step keep its place | It keeps schedules that are given out of order, but a forgotten `--from-step` would still undo a later order. Not built. |

**Cost.** A schedule must be given in the order of its steps. `steer` warns if it overrides a later value, and a reset of what was never steered is now refused for any step, since it can no longer end a change that is yet to be made.
The run record has format 12, a checkpoint format 3, and a job's note of steering format 2.

**Test.** `test_the_newest_change_wins_from_its_step_on` in `tests/client/test_going_on.py`, and `test_any_orders_add_up_as_they_were_made` in `tests/client/test_steering.py`.
