# A healed node with a gang's only rank gave its analysis away

- **Found by** a check of two nodes that return to a gang of one rank, which failed in two of six runs on crowded CPUs.
- **It showed** as a first analysis task after 30 s, where the simulation had resumed after 21 s.
- **Cause.** Spare nodes ask for a task every 10 s. One got the only analysis task of the node's first step, so the node had to simulate another.
- **Fix.** A node keeps its only real task of the step for which it was taken back.
- **A wrong guess.** The recoveries and launches of the turns seemed to use up the slack. They took 1 s each.
- **Test.** `test_a_node_that_has_its_rank_back_gives_its_first_analysis_to_no_spare_node` in `tests/simulation/test_long_tasks_and_heals.py`.
