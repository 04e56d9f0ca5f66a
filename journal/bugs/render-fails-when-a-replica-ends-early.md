# `render` made nothing if a replica had ended early

- **Found by** a model tester of the clients.
- **It showed** as "the script did not run in it".
- **Cause.** Later steps kept that replica's atoms, but not the rest of what a picture needs.
- **Fix.** They keep all of it.
- **Test.** `test_a_replica_that_has_ended_is_rendered_as_it_ended` in `tests/apps/lammps/test_lammps_on_one_node.py`.
