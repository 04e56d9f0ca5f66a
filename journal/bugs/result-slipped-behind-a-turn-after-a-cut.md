# After a cut, a gang's first result waited for a further turn

- **Found by** a scan of the gaps between results in the simulation, after an audit had seen 32 s once on real processes.
- **It shows** as up to two steps from a heal to the next result, which leaves P5 no slack with steps of 15 s.
- **Cause.** A gang waits only 1% of a step for the last tasks of an analysis, and one that lends does not wait at all. So in calm a result may slip behind the next turn. Only a recovery put the analysis first, and a cut of under 2.5 s costs none.
- **Fix.** For 30 s after one of a gang's nodes has reported late, the grants say that its results are urgent, if its steps take over 12.5 s. The nodes then act as after a recovery.
- **Measured** on four real nodes, with steps of 14.8 s and a node frozen for 1 s after each result. Before, three of ten heals took 27.7 to 28.9 s. After, the worst of ten took 14.8 s.
- **A second cause** came from 200 simulated heals, and took 30.6 s. A gang that lends may make no pause after one step, so the leader took a step for half its length, and let a healed node wait too long. It now takes the mean of the last two gaps, if that is more.
- **Rejected.** Never to let results slip in long steps: lending pays most in those.
- **Not counted as a miss.** A node that has analysed a step during its cut takes those outputs from its memo after the heal. Its next long task may then end only after 31 s, although its work for the first result is done.
- **Test.** `tests/simulation/test_long_tasks_and_heals.py`.
