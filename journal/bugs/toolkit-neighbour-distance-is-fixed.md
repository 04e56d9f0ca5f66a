# The toolkit measured every metal with 3.2 Å

- **Found by** a model tester of the physics.
- **It showed** as a coordination of 0 in lead and 28 in diamond, and as potassium that was all `other`.
- **Cause.** `md` measures the gap behind the first shell while it loads. `make_analysis` sees no atoms then, and took the value for a gas.
- **Fix.** `save_atoms` finds the gap among the 1,500 first atoms round the one nearest the middle, and saves it again in each step. The analysis's halo is declared for the cutoff, which limits the gap.
- **Tried in vain.** Carrying the gap in the analysis lost it in any step that skipped the analysis, as a model tester of the fix found. A block of one number broke programs that loop over `step.names`, and new attributes of `Analysis` broke the pickled programs of 0.5.0. Sampling round the middle itself saw a gas if a large void lay there.
- **Cost.** Snapshots in metal units have 8 more bytes for each atom, and each step one more reduction. A run of 0.5.0 that resumes keeps 3.2 Å.
- **Test.** `test_so_does_the_toolkit_for_any_crystal_and_it_keeps_that_distance` in `tests/apps/analysis/test_shells.py`.
