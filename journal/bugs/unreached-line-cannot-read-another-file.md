# A line that was not reached cannot read another file

**Found by** an independent test of LAMMPS scripts.

**How it shows.** A script is stopped in its first stage, and the second is edited to read `q2.txt` for `q.txt`. The resume is refused unless it has `--accept-changed-inputs`.

**Cause.** `changed_inputs` takes an added input beside a dropped one for a replacement, whether or not a saved step has read either.

**Open.** It has neither a fix nor a test.
