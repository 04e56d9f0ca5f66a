# The parts of a dump were measured as frames

**Found by** an independent test of the clients.

**How it showed.** A wildcard over the files of `dump.*.%` gave a step for each rank's half of a crystal, with a coordination of 10.4.

**Cause.** The frames of all files were chained.

**Fix.** Frames of different files with the same timestep and box, and no id in common, are refused.

**Cost.** Two frames are read once more for each timestep that several files share.

**Test.** `test_the_parts_of_a_frame_are_not_taken_for_frames` in `tests/apps/dump/test_series_of_dumps.py`.
