# Blocks that arrived under a `ulimit` failed a run that fits

- **Found by** a model tester, from reading. A model fixer reproduced it.
- **It showed** under `ulimit -f`, as `its blocks take over 100,000,000 bytes`, when another node sent the blocks of later steps.
- **Cause.** A block that found no room on arrival ended the run at once. Only a task that was refused memory made it try with fewer steps ahead.
- **Fix.** Both [retreat in the same way](next-step-takes-the-readers-room.md).
- **Test.** `test_nor_if_a_ulimit_leaves_no_room_for_the_blocks_that_arrive` in `tests/worker/test_flow_control_on_a_cluster.py`.
