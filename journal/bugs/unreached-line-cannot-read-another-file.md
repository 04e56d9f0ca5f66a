# A line that was not reached could not read another file

**Found by** an independent test of LAMMPS scripts.

**How it showed.** A script was stopped in its first stage, and the second was edited to read `q2.txt` for `q.txt`. The resume was refused unless it had `--accept-changed-inputs`.

**Cause.** `changed_inputs` takes an added input beside a dropped one for a replacement, whether or not a saved step has read either.

**Fix.** Once a script has been edited, its files count as ones that may change, since the saved state refuses an edit of any line that has run. The run's identity still holds their contents.

**A first attempt** marked only the new file, and only in that resume. The same command on the finished run then brought another manifest, and was refused.

**Test.** `test_a_line_that_is_not_reached_may_read_another_file` in `tests/apps/lammps/test_lammps_edits.py`.
