# A spread script mixed anew the cross terms of its restart file

- **Found by** a model tester of the physics, who read the code, and reproduced by the lead.
- **It showed** as a final temperature of 1.03 where LAMMPS has 1.25, with exit 0. Two slabs of different types collide. The script reads a restart file, names its pair style again, and sets only the like pairs.
- **Cause.** LAMMPS keeps the file's other coefficients. `md` knew only the script's, and mixed the rest. The trial ended before the two types met.
- **Fix.** A restart file counts as having set every unlike pair, so the script must set each again to be spread. Otherwise it stays on one node, which costs speed.
- **A tester of the fix** found that the file's `pair_modify shift` was lost in the same way, if no atoms touch in the trial. The script must now repeat that too.
- **Test.** `test_a_restart_file_s_cross_terms_are_not_mixed_anew`.
