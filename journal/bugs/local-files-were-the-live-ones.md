# A stop or a power cut spoilt, cut or doubled a local gang's files

**Found by** independent tests of gangs, storage and the clients.

**How it showed.** A power cut lost saved frames. Ctrl-C corrupted SQLite and HDF5 files, doubled the frames of a trajectory, and lost lines that a step had moved. A copied or renamed input changed at a resume. After `rm -r OUT/*`, the old run's notes misled the new one, and they took memory for every past step.

**Cause.** `written/` had unsynced hard links to the live files, inputs were links, and notes of lengths could take back only appends.

**Fix.** [The folder is part of the step](../the-folder-is-part-of-the-step.md).

**Cost.** See that entry.

**Tests.** `tests/gang/test_random_writes.py`, `test_files_of_unsaved_steps.py` and `tests/fixtures/test_stopped_gangs.py`.
