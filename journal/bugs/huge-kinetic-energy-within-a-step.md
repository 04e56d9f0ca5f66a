# A kinetic energy beyond the exact sums went unnoticed within a step

- **Found by** a review of `md`.
- **It showed** only in the code. A thermostat that cools the atoms within the step rounded their energy by the order of the workers.
- **Cause.** The limit was checked on the published value.
- **Fix.** The couplings note the largest of every timestep, which is checked before the step is saved. Raising at once hid the blow-up that usually causes such an energy.
- **Test.** `test_a_kinetic_energy_that_is_too_large_is_noticed_within_a_step` in `tests/apps/md/test_md_invariants.py`.
