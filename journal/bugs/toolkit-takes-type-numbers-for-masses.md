# `make_system` took a dict's keys for masses

- **Found by** a model tester of the clients.
- **It showed** as masses of 1 and 2 for copper and zirconium.
- **Cause.** It iterated over the dict that `read_atoms` gives.
- **Fix.** It takes a dict by type as well as a list. It costs nothing.
- **Test.** `test_momenta_and_masses_are_the_files` in `tests/apps/analysis/test_toolkit.py`.
