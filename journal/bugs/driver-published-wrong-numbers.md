# A driver's results had wrong energies, times and ids

- **Found by** an independent test of drivers and gangs, and a user's trial.
- **It showed** as energies without restraints, a time of 0 under `step()`, 30 new ids when one atom left, and a histogram that was published after it had been zeroed.
- **Cause.** Energies were read from the calculator, timesteps were counted by the observers, atoms were matched by a search that was not periodic, and `publish` kept references.
- **Fix.** ASE is asked, on a copy of the atoms. `step` is counted. Atoms carry their ids through ASE's methods. `publish` copies.
- **Test.** `tests/apps/drivers/test_published_numbers.py`.
