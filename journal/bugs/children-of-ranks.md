# A rank's children died too early, or never

**Found by** independent tests of gangs, and of what we assume of Linux.

**How it showed.** A helper that a rank had started from a thread was killed when that thread ended, and its output was cut short. A forked helper computed on after its gang had started again.

**Cause.** Each program below a rank asked for a signal at its parent's death. Linux sends that when the parent *thread* ends, and a fork does not inherit it.

**Fix.** The launcher adopts orphans, and kills all that descends from it when the gang ends. If the launcher itself is killed, the fork server does so.
A process group for each rank would not do, since a run is suspended through the one group of all its processes.

**Tests.** The first two in `tests/gang/test_ends_of_ranks.py`.
