# Added vacuum gave phantom vacancies

- **Found by** a model tester.
- **It showed** as 212 vacancies in a perfect crystal after `change_box all x scale 1.01 remap z delta 0 20`. A branch on a result, a group's `remap`, `fix deform ... remap none`, `dilate` and dumps did the same.
- **Cause.** Only the rehearsal looked for such changes, and it trusted any line with the word `remap`.
- **Fix.** The run compares all atoms around each command, and asks them during runs and in dumps. [The design](../following-the-reference.md) has the rest.
- **Tests.** `test_a_change_of_the_box_that_leaves_atoms_behind_is_refused_early` and those after it, in `tests/apps/analysis/materials/test_flips_and_remaps.py`.
