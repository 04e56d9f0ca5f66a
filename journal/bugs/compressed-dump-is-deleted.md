# A compressed dump was now and then deleted

- **Found by** an independent test of scripts.
- **It showed** as 1 to 2% of a scan's `.gz` dumps missing, with exit 0.
- **Cause.** Lockstep removed every name that appeared while it wrote its own restart file. The shell behind a gzip pipe makes its file some time after LAMMPS has opened it.
- **Fix.** Only what is opened within `Files.passing` is removed, and a file exists from the moment it is opened. That also keeps the first frames of a dump that stays open.
- **Test.** `test_a_file_that_appears_beside_a_passing_one_stays` in `tests/apps/lammps/test_lammps_written_files.py`.
