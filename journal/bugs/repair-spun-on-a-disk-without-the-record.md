# A repair spun on a disk that could not keep the run's record

**Found by** the simulation's dead disks.

**How it showed.** One vault made 2,600 passes in 30 s, each with requests to the other nodes.

**Cause.** A pass ended as done if a later record named other homes, and the next began at once, from the same old record on the disk.

**Fix.** It counts as done only if the disk has that record. Otherwise it pauses like any other.

**Cost.** None.

**Test.** `test_a_repair_pauses_on_a_disk_that_takes_no_record` in `tests/simulation/test_disk_errors.py`.
