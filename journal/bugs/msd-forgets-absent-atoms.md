# An atom that was missing from a frame began its displacement again

- **Found by** an independent test of the analysis.
- **It showed** as an `msd` of 10.5 instead of 22.2, for a dump with `dump_modify region`.
- **Cause.** A starting point that no partition claimed was dropped.
- **Fix.** For dumps and the toolkit, it waits at the partition that its id names. Scripts still drop it, because LAMMPS reuses the ids of deleted atoms.
- **Test.** `test_an_atom_that_is_missing_from_some_frames_keeps_its_starting_point` in `tests/apps/dump/test_what_a_dump_tells.py`.
- **Cost.** 32 bytes for each atom that has left.
