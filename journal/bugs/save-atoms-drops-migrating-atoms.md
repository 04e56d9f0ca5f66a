# `save_atoms` lost atoms in a program without `neighbours`

- **Found by** a model tester of the toolkit.
- **It showed** as fewer atoms in each step.
- **Cause.** Atoms were sorted by the system's grid, and sent to the program's neighbours.
- **Fix.** The toolkit and the analysis go by the grid alone, and refuse another number of partitions.
- **Test.** `tests/apps/analysis/test_toolkit.py`.
