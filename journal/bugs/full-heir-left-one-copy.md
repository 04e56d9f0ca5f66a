# A finished run kept one copy if the node chosen for the new ones was full

**Found by** an independent test of the stored data.

**How it showed.** The leader gave a dead home's seat to a full node, never tried three others, and did not name the full disk.

**Cause.** Heirs were chosen by racks and seats alone, and a repair's lack of room showed for only a second after each try.

**Fix.** A vault reports the runs whose repair waits for room. After 5 s their copies go to a node with more free space than the full one has for that run in all (`placement/room.py`). That holds for homes, and for a stopped run's keepers and holders.

**Cost.** Such a pair is no couple of mates any more.

**Test.** `test_copies_go_to_another_node_if_their_heir_is_full` in `tests/simulation/test_disk_errors.py`, and the test after it.
