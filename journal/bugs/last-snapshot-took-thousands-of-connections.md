# The last snapshot of a run on many nodes took thousands of connections

- **Found by** reading the client for why a snapshot of 2 GB had not arrived after 120 s, on 28 machines of 30. It came at 40 to 70 MB/s in other runs.
- **Wrong guess:** the two dead machines. A client gives each 5 s, once, and a trial with two frozen nodes of six took 7 s.
- **First cause.** The client opened a connection for each run of consecutive partitions on one node. Nodes own bricks of the grid, so that is a part of one row. 4,096 partitions make 25 such runs on 3 nodes, where the fetch had worked, and 782 on 28.
- **Second cause,** which the test of the first fix showed. A follower's status comes without the plan, so the client did not know the holders. For each run it tried the nodes in order, and each began to send pieces that were thrown away. That makes thousands of connections on 28 nodes, one after another.
- **Fix.** The client asks for the plan, and its links stay open.
- **Measured** for 150 MB in 1,152 partitions on 12 nodes of one busy machine, in turn: 672 connections took 12.3, 13.9 and 13.6 s, and now 12 take 1.2, 1.3 and 1.2 s. The run on 28 machines was not repeated.
- **Test.** `test_the_last_snapshot_takes_one_link_to_each_node` in `tests/client/test_kept_snapshots.py`.
