# One further column `xu` moved the atoms of a tilted dump

- **Found by** an independent test of the corrections, before their release.
- **It showed** as far fewer fcc atoms for `x y z xu` than for `x y z`.
- **Cause.** [Each axis chose its own form](ordinary-dumps-are-refused.md), but in a tilted box `xu` includes the tilts of the laps along y and z.
- **Fix.** A complete form comes first, and a tilted box refuses a mix of wrapped and unwrapped periodic axes.
- **Test.** `test_a_tilted_dump_mixes_no_wrapped_and_unwrapped_coordinates` in `tests/apps/dump/test_what_a_dump_tells.py`.
