# A data file could lose its velocities

- **Found by** a model that read the project's records.
- **It showed** as a run from rest.
- **Cause.** A cut between sections leaves a valid file.
- **Fix.** A file whose title names a writer that always adds velocities needs them, or an `initial_temperature`. In other files such a cut cannot be seen.
- **Test.** `tests/apps/md/test_md_misreadings.py`.
