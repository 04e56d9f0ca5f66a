# Strain and vacancies left out the first step

- **Found by** a review of the manual, which only warned of it.
- **It showed** as no strain after a stretch that took one step. A cascade counted from a damaged crystal.
- **Cause.** The default reference was step 0's snapshot.
- **Fix.** `md` and scripts save the atoms and the box from before their first timestep with that step, and those are the reference. A run that has published a step keeps the one that it has.
- **Test.** `test_the_reference_is_the_state_before_the_first_timestep` in `tests/apps/analysis/materials/test_programs.py`.
- **Cost.** 32 bytes an atom in `md`'s first snapshot.

[The toolkit](toolkit-reference-lacks-the-first-step.md) followed later.
