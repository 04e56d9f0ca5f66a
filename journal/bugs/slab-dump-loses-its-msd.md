# A slab's dump with `x y z xu yu` had no `msd`

- **Found by** an independent test of the analysis.
- **It showed** as a refusal of `msd = true`, although `xu yu z` worked.
- **Cause.** [A form that all three axes have](extra-unwrapped-column-spoils-a-tilted-dump.md) came first.
- **Fix.** Unwrapped columns come first if all periodic axes have them.
- **Test.** `test_a_slab_is_followed_by_its_unwrapped_periodic_axes` in `tests/apps/dump/test_what_a_dump_tells.py`.
