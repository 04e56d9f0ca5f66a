# An older `steer` overrode a newer one

**Found by** a review. It was a known issue.

**How it showed.** A running run took `k=1` from five steps after its last result, and stopped before that. `k=2` then got the next step, and gave way to `k=1` a few steps later.

**Cause.** Changes added up in the order of their steps.

**Fix.** A change that names no step is added after the older ones that named none. Each such change keeps the latest of their steps and its own as `overrides_to`. A newer change that is planned for a step in between comes after it.
Unmarked changes add up as they did, so stored runs and `steering.json` files keep their meaning.

| Option | Outcome |
|---|---|
| Add all changes up in the order in which they were made | No new field, but a stored run would change its settings at its next step, and a rerun from its file would give other bytes. Not built. |
| Repeat the new change at each later step | No new field. But after 200 planned camera steps, the second `steer` would pass the limit of 16,384 characters. To repeat only for the same keys is wrong, since a `colour` drops a `colour_range`. Not built. |
| The newest always wins from its step on | Built in dd446870. It broke the documented schedule that is given out of order, such as a reset for step 400 and then the change that it is to end. |
| The record keeps the latest such step, and every change is ranked by itself | Built in 4dbd42b7. A tester found that a run from a checkpoint had lost that step, and that a change which was then planned for a step in between never took effect. |

The run record has format 12, a checkpoint format 3, and a job's note of steering format 2.

**Test.** `test_an_older_change_undoes_a_newer_one_only_if_it_is_planned` and the test after it, in `tests/client/test_going_on.py`.
