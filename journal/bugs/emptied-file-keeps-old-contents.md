# A file that a script emptied kept its old contents

- **Found by** a model tester of LAMMPS scripts.
- **It showed** as the frames of an earlier dump of the same name.
- **Cause.** An empty file was not published.
- **Fix.** It is published, as an empty piece that starts the file afresh.
- **Test.** `test_a_file_that_is_emptied_is_published_again` in `tests/apps/lammps/test_lammps_on_one_node.py`.
