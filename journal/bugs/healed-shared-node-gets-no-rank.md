# A healed node that a gang shares with another run got no rank

**Found by** an independent record under faults.

**How it showed.** Four nodes ran two users' programs, tasks and a gang, with steps of 14.5 s. Two nodes had short faults. A step later, a third that had ranks was cut off for 3 s.
After the heal it worked for the other run, and got no rank for 33 s to over 99 s. Most heals were in time.

**Cause.** For 30 s after a fault, a run keeps the nodes that it has. Then the queue passed one of the gang's to the other run. Such a node leaves the crew at once, and keeps its ranks for up to five steps, here over a minute.
Only a lost member of the crew was entered in `away`, so this node had no seat to return to. The same befell a node that the queue passed on between its cut and its eviction, and a run of tasks.

The three suspects were innocent: `Planner._having_served`, `Returns.trouble` and the probation. The recipe, played in the simulation with the plan logged at each change, showed the cause in a few of its heals.

**Fix.** A node that is lost while it owns partitions of a run is away from that run, in the crew or not. That does not hold for the nodes that only store a resumed run's snapshot.

**Cost.** A fault during a handover delays the handover by the 30 s, and costs a gang one more recovery.

**Test.** `test_a_node_returns_that_is_cut_off_while_it_passes_to_another_run` in `tests/simulation/test_returning_in_time.py`.
