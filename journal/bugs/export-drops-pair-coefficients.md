# `export` dropped a data file's pair coefficients

- **Found by** a model tester of the toolkit, as a lead.
- **It showed** as the default Lennard-Jones in a run from the exported file, where a branch of the same snapshot has the first file's coefficients.
- **Cause.** The writer had no such section.
- **Fix.** It writes them if the run used them. LAMMPS then needs `pair_style` before `read_data`, as it did for the first file.
- **Test.** `tests/apps/md/test_md_export.py`.
