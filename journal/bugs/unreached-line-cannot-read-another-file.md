# A line that was not reached could not read another file

**Found by** an independent test of LAMMPS scripts.

**How it showed.** A script was stopped in its first stage, and the second was edited to read `q2.txt` for `q.txt`. The resume was refused unless it had `--accept-changed-inputs`.

**Cause.** `changed_inputs` takes an added input beside a dropped one for a replacement, whether or not a saved step has read either.

**Fix.** A file that comes with an edit counts as one that may change, since the saved state refuses an edit of any line that has run. From then on the run's identity holds its contents, as it does those of all other files.

**Test.** `test_a_line_that_is_not_reached_may_read_another_file` in `tests/apps/lammps/test_lammps_edits.py`.
