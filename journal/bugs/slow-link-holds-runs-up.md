# A node with a slow link holds its runs up

- **Found by** a review of what sets a node aside.
- **It shows** in the simulation as a sixth of the usual steps, for as long as the link is slow.
- **Cause.** The leader compares only disks.
- **Fix.** A node that waits for others [times its link](../slow-links.md) to two further machines.
- **Test.** `tests/simulation/test_slow_links.py` and `tests/scale/test_one_slow_link.py`.
