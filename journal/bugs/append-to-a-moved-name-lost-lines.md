# Appending to a name that had been moved lost lines

An independent test of scripts moved a part of a `%` dump with `shell mv`, had the first rank write that name anew, and let the dump append to it. The first rank's line was lost. The other rank still took the name for deleted, and began the file afresh. A name that another rank holds now no longer counts as deleted. That needs no further message.

Test: `test_a_rank_appends_to_a_name_that_it_has_moved` in `test_lammps_rare_scripts.py`.
