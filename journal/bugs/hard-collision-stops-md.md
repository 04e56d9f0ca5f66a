# One hard collision stopped `md`

- **Found by** a model that read the project's records.
- **It showed** as "atom 1 is thrown off its course in one timestep", where LAMMPS goes on. A resume stopped again.
- **Cause.** A domain renews its lists before the forces are known, so that a timestep takes one hop. A large force could take an atom beyond the skin, and the graph has no hop in which to mend that.
- **Fix.** Such a domain gives up, and so do those that hear from it. One task then computes the step's timesteps again from the atoms before, and builds lists whenever it must (`second_try.py`).
  Whether that happens depends on the atoms alone, so the bytes are the same on any cluster. Runs that did not stop keep their digits.
- **Cost.** Each step of several timesteps ends with a sum, a gather and a scatter of empty blocks, and so waits for its slowest partition. A second try runs at the speed of one core, with all atoms in its memory.
- **Rejected.** Ghosts deep enough for any kick would nearly double the margins of all runs. A second try on all cores needs either its tasks in every step's graph, or a recovery that the program can ask for.
- **Test.** `tests/apps/md/test_md_second_try.py`, and `tests/apps/lammps/test_lammps_violent.py` for scripts.
