# After a resume, each node held and read all nodes' files

**Found by** an independent test of the limits.

**How it showed.** A node's memory and its reads in each step grew with the number of nodes. A node's death failed a gang, since two ranks together passed 256 MiB.

**Cause.** A node saved whole files in its first piece, and a start gave all to all.

**Fix.** A file lies in chunks in its rank's piece. Other nodes get stand-ins for large ones. The limit is gone.

**Cost.** Up to two recoveries in a run whose ranks read each other's large files.

**Tests.** `tests/gang/test_saved_folder.py`.
