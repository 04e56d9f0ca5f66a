# A new leader took nodes whose memory a run needed

- **Found by** a model reader of the changes, and reproduced in the simulation.
- **It showed** as a run of unstated size that was left one of its four nodes, right after a change of leader.
- **Cause.** Only the leader's memory had the measured size, and a size that was not known counted as none.
- **Fix.** A run that has saved steps gives up no node until this leader has measured one. Other runs may get their nodes a step later.
- **Test.** `test_nor_do_they_take_them_from_a_new_leader_that_has_yet_to_measure_it` in `tests/scale/test_memory_limits_moves.py`.
