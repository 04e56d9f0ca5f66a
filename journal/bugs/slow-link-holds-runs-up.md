# A node with a slow link holds its runs up

- **Found by** a review of what sets a node aside.
- **It shows** in the simulation as a sixth of the usual steps, for as long as the link is slow.
- **Cause.** The leader compares only disks.
- **Open.** The rule for disks does not carry over. Mates send to each other, so both were busy sending all the time, and a sound node with large pieces looks the same. Vaults would have to report a rate for each peer. That was not built.
- **Test.** `test_a_node_with_a_slow_link_holds_no_run_up` in `tests/simulation/test_open_delays.py`, which is expected to fail.
