# OVITO read only the start of a compressed dump in whole/

**Found by** an independent test of scripts.

**How it showed.** OVITO found 6 of 16 frames in `whole/melt.lammpstrj.gz`, and 1 if the script was spread, without an error. `zcat` gave all.

**Cause.** Each step, or each share of a frame, is a gzip member of its own, and OVITO stops after the first.

**Fix.** Each part of a `.gz` file is inflated, and deflated again onto the file's one member, whose trailer has the checksum to go on from. Each part is compressed by itself, so the bytes do not depend on when it was fetched. A part that is not made of whole members is appended as it is.

**Rejected.** To join members without deflating them needs the bit at which each one's last block begins, which Python's zlib does not tell. To merge the file once, at a stop, would take minutes of a job's last time.

**Cost.** Whoever fetches compresses the text again, at gzip's level 1, which also makes the file larger than LAMMPS's.

**Tests.** `test_a_gzip_file_has_one_member_however_it_was_joined` and those after it in `tests/client/test_whole_files.py`.

**Still open.** If a step's files exceed their share of a result, a member is cut in two parts, and stays a member of its own. `test_and_joins_the_first` is expected to fail. The parts in `files/` are unchanged.
An independent test of this fix found two more cases, which have the last two tests as expected failures. Neither was attempted.
A `.zst` file has a frame for each step, and Lockstep has no library with which to merge them.
A `.gz` file that an earlier release began keeps its members. To join it again needs all its parts, and a note that this was done, or a file with a cut member would be joined again in every step.
