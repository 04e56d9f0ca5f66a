# An appended file lacked its earlier lines

- **Found by** an independent test of scripts.
- **It showed** as a file in `whole/` with only the new lines.
- **Cause.** The target of an `append` did not travel, and where it did, its bytes counted as published.
- **Fix.** It travels, and is published with the first append. It is no part of the run's identity, so copying `whole/` over it does not block a resume. A run of 0.8.0 goes on as it began.
- **Test.** `test_the_files_are_those_of_lammps` in `tests/apps/lammps/test_lammps_written_files.py`.
- **Cost.** A file of over 256 MiB is refused.
- **A first attempt** missed an `append` that comes from a variable, and refused large files under `append no` or after `shell rm`.
