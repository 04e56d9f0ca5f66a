# The toolkit swapped an XYZ file's elements

- **Found by** a model tester of the toolkit.
- **It showed** as SiO2 that became Si2O under `type_names=["Si", "O"]`.
- **Cause.** `atoms_of` kept the alphabet's numbers, and never compared the file with the system.
- **Fix.** It numbers the types by the system's names or masses, and refuses swapped masses, with the code of `md`.
- **Test.** `tests/apps/analysis/test_toolkit.py`.
