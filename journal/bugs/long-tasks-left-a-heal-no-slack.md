# With one long task for each core, a heal could take over 30 s

**Found by** an independent test of the core, which saw exactly 30 s, and by simulated heals with steps of 15 s.

**How it showed.** The next result, or the healed node's first real task, came after up to 45 s.

**Cause.** No task is interrupted, so each wait behind a long one costs up to a step, and a heal could meet three.

| The wait | Fix |
|---|---|
| A result's last tasks waited behind long ones of later steps. Only a recovery prevented that, and a heal needs none. | For 30 s after a node's return, no task of over 5 s begins or is stolen for a later step, in either program. |
| A busy thief asked early, and its guest then waited for a whole task. | It asks early only among short tasks. During a heal it returns a guest that has waited 0.5 s. |
| The healed node asked one owner every 2 s, and got whichever task was first, often a join of 1 ms. | It asks four at once, and stays on their lists until it has had a real task. |
| All tasks had just begun, so the node waited a step and worked another. | It then insists with one owner, which ends a task that has run under 7.5 s and has more left, and ships it. |
| On real processes, the node's analysis task was taken back while it waited behind the simulation's, and the next came after 29 s. | An owner waits 15 s longer for a volunteer. |
| A gang's node waited only 3 s for the others' analysis, and the result's last task then waited for its next step. | With steps of over 5 s, it waits up to 15 s for the first result after a recovery. |

| 80 simulated heals, where only long tasks count as work | Over 30 s | Over 25 s |
|---|---|---|
| Before | 11 | 18 |
| The first result goes first, and no early asking | 8 | 14 |
| Also a real task | 3 | 11 |
| Also 30 s, and guests returned | 1 | 9 |
| Also insisting | 0 | 5 |

**Ruled out.** A second run of a task that is running anyway would satisfy the checker, and be of no use.

**Cost.** For 30 s after a heal, steps of long tasks do not overlap. Up to 7.5 s of one task for each owner that is asked may be repeated.

**Test.** `tests/simulation/test_long_tasks_and_heals.py`.
