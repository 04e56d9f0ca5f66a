# A node that restarted during a cut got no real task for up to 70 s

- **Found by** an independent test of P5, on real processes, with steps of 14 s.
- **Causes, and their fixes:**

| Cause | Fix |
|---|---|
| The new process had measured no task. So it took a join of 1 ms for real work, gave the long task back, and stopped asking. | An owner tells a volunteer how long its tasks are. A node that has measured none asks as if they were long. |
| Its first long task was then run again for a comparison, which held the result for another 14 s. | The second run begins beside the first. A routine sample of a long task waits until the heal's 30 s are over. |
| A healed node that got a partition in the recovery shipped its only analysis task to another healed node. | It keeps its only real task of that step. |

- **A first try** kept any task that waited alone. An owner of two partitions then ended one for a healed node, and began it again itself.
- **Ruled out.** Putting the newcomer's comparison off would let a step be saved from a process that nobody has checked.
- **Cost.** If the newcomer gives its task back, the second run was in vain.
- **Open.** If two nodes heal and only one task of the step is left to compute, the second waits for the next step. Two tasks of 14 s and the waits between them can take over 30 s.
  That was 3 of 12 simulated heals in which two of three nodes were cut off and one restarted. Letting the owner count its running tasks, or those that it had begun, mostly moved the miss to the other node.
- **Later, in part.** A healed node lost its only task to a second healed node. It now keeps it, while the second computes it too, and the two results are compared.
  Of 48 simulated heals of two nodes, 24 missed before and 14 do now. In those, the owner gave the task to one healed node and has nothing left for the other, or the analysis is left without one.
  So a single passing phase proves little: a reviewer shifted one by 3 ms at a time, and it missed in 6 of 10 heals, against 9 of 10 before. The owner must also be able to share a task that it has shipped.
- **Tests.** `test_a_restarted_node_is_compared_on_its_first_long_task_and_delays_no_result` and the next four in `tests/simulation/test_long_tasks_and_heals.py`. The last is expected to fail.
