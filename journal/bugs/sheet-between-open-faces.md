# A sheet between `s` faces had no neighbours, and a slab's export had too much room

- **Found by** reading `md`'s export of a slab with ASE, and running it again.
- **It showed** as a box of 11.0 Å where the run had 9.4. And a script's graphene under `boundary p p s` had a coordination of 0.
- **Cause.** The export took the box that holds all cells. The default distances shrank to half the shortest side, even where that was open and 0.4 Å long.
- **Fix.** The export has the true box at an `s` face. An open side shortens no default, and `md` takes one of any length. Mending the export alone made a sheet's file unusable as an input.
- **Test.** `test_an_export_has_the_faces_that_follow_the_atoms` in `tests/apps/md/test_md_export.py`, and `test_no_default_distance_shrinks_to_a_sheet_between_open_faces` in `tests/apps/analysis/test_any_box.py`.
