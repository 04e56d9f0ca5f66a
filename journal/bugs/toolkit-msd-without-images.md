# `save_atoms` forgot image flags and types

- **Found by** a model tester of the toolkit.
- **It showed** as an `msd` of 40 in place of 0.75, in a simulation that did not hand `images` back.
- **Cause.** What was left out began anew in every step.
- **Fix.** It is taken from the step before, by id. An atom is taken to have come the shortest way, which is right for wrapped and for unwrapped positions. That costs a sort of the ids, only where one is left out.
- **Test.** `tests/apps/analysis/test_toolkit.py`.
