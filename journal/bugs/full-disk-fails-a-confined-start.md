# Full disks failed a confined run, or stalled it

- **Found by** an independent test of the storage.
- **It showed** as "the program does not load", or as minutes of "loading the program" after the disks had room.
- **Cause.** The run's scratch folder could not be made, and the node blamed the program.
- **Fix.** The vault hands out the program only when the disk has some room, and reports a full disk meanwhile. Making the folders waits for room too. A recovering run's status names the disk.
- **Test.** `tests/faults/test_confined_on_full_disks.py`.
