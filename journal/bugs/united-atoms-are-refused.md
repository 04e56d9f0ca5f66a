# United atoms were taken for swapped masses

- **Found by** a model that read the check of masses, as a lead.
- **It showed** as a refusal of a valid data file with CH2 (14.027), NH (15.015) and O, named C, N and O.
- **Cause.** Any mass within 1 of another of the run's elements counted as that element's, rounded.
- **Fix.** A type of C, N, O or S that weighs as much as its element and one to four hydrogens, within 0.01, has its own mass. Swaps of exact, rounded or isotopes' masses are still refused. It costs nothing.
- **Test.** `test_a_united_atom_has_the_mass_of_its_hydrogens_too` and the next in `tests/apps/md/test_md_elements.py`.
