# PLUMED lost its hills on all ranks but the first

An independent test of scripts restarted a metadynamics within a script, on two ranks. The bias began at 12.3 kJ/mol for 37.9, with exit 0, unless the file was named `HILLS`. With `GRID_RFILE` the ranks hung. Other ranks were lent only the files that the `fix` line named, and got an unreadable stream for any other, which PLUMED took for an empty file.

A rank that opens another's file now [asks for it](../files-of-other-ranks.md). The search for names and the unreadable stream are gone.

Tests: `test_all_ranks_get_hills_and_grids_of_any_name`, and `test_all_ranks_read_what_one_has_just_written`.
