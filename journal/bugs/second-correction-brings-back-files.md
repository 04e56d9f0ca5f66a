# A second correction brought back the first failed step's files

- **Found by** an independent test of scripts.
- **It showed** as frames and restart files of a failed trajectory in `whole/`, with exit 0.
- **Cause.** A piece that began a file afresh replaced the piece that took the failed bytes back. Likewise, a failed step that only emptied a file had no bytes to take back, and one that overwrote a file dropped its unpublished rest.
- **Fix.** A fresh piece inherits what is to be taken back. An empty part of a failed step is void once another follows. The unpublished rest is put back.
- **Test.** `test_nothing_stays_of_two_failed_steps` in `tests/apps/lammps/test_lammps_written_files.py`.
