# A few atoms of hot diamond have another structure than in OVITO (partly open)

- **Found by** a model that read the project's records.
- **It showed** as 4 of 512 atoms, shaken by 8% of a bond, that were diamond here and not there.
- **Cause.** An atom's four neighbours were passed over in the search for each other's nearest. That search also sees only the atom's own nearest 32.
- **Fix.** The first cause is mended, which leaves 2 of the 4. The second needs a deeper halo.
- **Test.** `tests/md_analysis/test_structure.py`, with the rest expected to fail.
