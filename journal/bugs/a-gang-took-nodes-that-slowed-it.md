# A gang took nodes that made it many times slower

- **Found by** an independent test on 74 machines.
- **It showed** as 14 s a step on the eight nodes that a run took, where one node needed 1.5 s. The status said that no change would gain much. Among 40 users, gangs kept moving, and equal jobs differed threefold.
- **Cause.** The queue counted a rank that waits for the network as a task that wants a core. `md` assumed fixed costs for a link, and nothing compared the steps on two numbers of nodes.
- **Fix.** A gang begins where its estimates and the measured round trip say, and then [follows its measured steps](../sizing-gangs.md). The status names the network, and fewer nodes. Trials cost a long run about 1% each, and the record's format became 14.
- **Test.** `tests/simulation/test_gang_sizes.py`, starting with `test_a_gang_keeps_no_node_that_slows_it_down`.
