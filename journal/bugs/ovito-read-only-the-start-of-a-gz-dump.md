# OVITO read only the start of a compressed dump in whole/

**Found by** an independent test of scripts.

**How it showed.** OVITO found 6 of 16 frames in `whole/melt.lammpstrj.gz`, and 1 if the script was spread, without an error. `zcat` gave all.

**Cause.** Each step, or each share of a frame, is a gzip member of its own, and OVITO stops after the first.

**First fix.** Each part of a `.gz` file was inflated by itself, and deflated again onto the file's one member. That missed `.zst` files, a member that is cut between two parts, and files that an earlier release had begun.

**Fix.** The parts are decoded as one sequence, in both formats, and older files are merged once. [The design](../whole-files.md#compressed-files) has the options and the cost.

**Tests.** `tests/client/test_compressed_files.py`, which also asks OVITO.
