# The toolkit divided ASE's momenta by a mass of 1

- **Found by** a model tester of the clients.
- **It showed** as velocities 63 times too large for copper.
- **Cause.** It took the system's masses, whose default is 1, and never looked up the elements' weights.
- **Fix.** It takes the file's masses, or else the elements' weights, as ASE does. It costs nothing.
- **Test.** `test_momenta_and_masses_are_the_files` in `tests/apps/analysis/test_toolkit.py`.
