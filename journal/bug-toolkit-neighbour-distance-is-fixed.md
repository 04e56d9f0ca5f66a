# The toolkit measured every metal with 3.2 Å

- **Found by** a model tester of the physics.
- **It showed** as a coordination of 0 in lead and 28 in diamond, and as potassium that was all `other`.
- **Cause.** `md` measures the gap behind the first shell while it loads. `make_analysis` sees no atoms then, and took the value for a gas.
- **Fix.** The analysis finds the gap among the 1,500 atoms nearest the middle of its first snapshot, and carries it from step to step. Its halo is declared for the cutoff, which limits the gap.
- **Cost.** One small reduction and broadcast in each step. A run that resumes takes the new distance from its next step on.
- **Test.** `test_so_does_the_toolkit_for_any_crystal_and_it_keeps_that_distance` in `tests/md_analysis/test_shells.py`.
