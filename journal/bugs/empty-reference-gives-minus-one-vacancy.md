# A reference without atoms gave -1 vacancies

- **Found by** an independent test of the analysis.
- **It showed** for a dump whose first frame is empty.
- **Cause.** Atoms that found no site counted as occupying site 0.
- **Fix.** They occupy none, and are all interstitials.
- **Test.** `test_against_an_empty_first_frame_all_atoms_are_interstitials` in `tests/apps/dump/test_what_a_dump_tells.py`.
