# An element that the input lacked shifted the types

- **Found by** a model tester of the toolkit.
- **It showed** as zirconium with nickel's number and mass, for a file of copper and zirconium and a system of all three.
- **Cause.** The masses numbered the types only if the file had every element. For a file with numbers of its own, only a swap was noticed, and not a shift. `md` shared that.
- **Fix.** The masses, also rounded ones, number whichever elements the file has. A type that has the name or the mass of one that the input lacks is refused as ambiguous. A run of `md` that began so still resumes.
- **Test.** `test_an_element_that_the_file_lacks_keeps_its_number` and the two after it in `tests/apps/analysis/test_toolkit.py`.
