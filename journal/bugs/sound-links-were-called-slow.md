# Sound nodes were set aside for their links

- **Found by** a run of the main job on 518 nodes, and by an independent test of the core with a slow rack.
- **It showed** as four steps in five minutes, with over 20 recoveries and 100 nodes aside.
- **Cause.** A large gang always waits, so each node was tried every 20 s. Its link was timed while it carried copies, and the control once, later. Both helpers were mostly in one rack. Each verdict had a recovery of its own.
- **Fix.** [One survey](../slow-links.md) for all machines, in rounds that span a step, with a control beside each timing, and one verdict. What a link carries for anybody counts too.
- **Cost.** A slow link is left up to a step later than a quick trial could do.
- **Tests.** `tests/simulation/test_slow_links.py`, from `test_links_that_are_busy_for_a_part_of_each_step_accuse_nobody` on.
