# In a simulation of one's own, strain and vacancies left out the first step

- **Found by** a review of the manual.
- **It showed** as no vacancy after a step 0 that had removed an atom.
- **Cause.** No analysis sees the pieces that `start` saves.
- **Fix.** In `start`, `save_atoms` also saves the ids, the positions and the box as unlisted blocks, which step 0 inherits and step 1 drops. A start without atoms gives no reference. `msd` still counts from step 0, as the manual says.
- **Test.** `test_own_code_counts_vacancies_and_strain_from_its_start` in `tests/apps/analysis/materials/test_programs.py`.
- **Cost.** 32 bytes an atom in the start's snapshot and in step 0's, and in all if only `start` calls `save_atoms`.
- **A first attempt** replaced the blocks by `None`, which then appeared in every kept snapshot. It also held the ids as floats, which rounds large ones.
