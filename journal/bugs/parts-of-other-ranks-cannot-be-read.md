# A script could not read back files that it wrote with `fileper`

- **Found by** a reading of the code.
- **It showed** as a failure at `read_dump d.%` on four ranks.
- **Cause.** Each rank has its own files, and LAMMPS picks the readers by another rule than the writers.
- **Fix.** For `read_dump` and `read_restart`, a reader first gets a copy of its part over MPI.
- **Test.** `test_a_dump_in_parts_is_read_by_other_ranks_than_wrote_it` in `tests/apps/lammps/test_lammps_gang.py`.
