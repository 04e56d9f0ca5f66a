# Long steps slipped too far, and moved too late

**A gap between results.** A step may wait for its analysis 3 s longer than the one before. That wait included the time in which the analysis already went first, so steps slipped by up to 5.6 s.
It no longer counts. With six nodes in `test_no_gap_between_results_is_much_longer_than_a_step`, the longest gaps of five seeds fell from 22.7–27.6 s to 21.4–25.5 s.

**A move.** The planner divided a step's cost by all of the crew's cores, even with one partition and no shipping. A step of 4 s then passed for one of about 2 s, which is the bound for placing late.
So noise decided whether a drain took effect after two steps or four (`about_to_move` in `tests/simulation/test_moves.py`). Without shipping, it now counts only as many nodes as there are partitions.
