# A run with `--nodes-max` gave a healed node no task during its probation

**Found by** an independent test of the core, on real processes.

**How it showed.** On 16 nodes, the first task came 31 s after one heal and 61 s after the next.

**Cause.** A node on probation joins only as a guest, and a spare had filled the crew.

**Fix.** For 40 s after such a node is back, another makes way for it, as the manual had said.
An independent test showed that a node which kept restarting then stopped a run of one node for good. So the node must still have the program, and after its third return in a minute must first stay for 12 s.

**Test.** `test_a_full_crew_makes_way_for_a_healed_node_on_probation` in `tests/simulation/test_returning_in_time.py`.

**Cost.** Such a run has one owner less for that time.
