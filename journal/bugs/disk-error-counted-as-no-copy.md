# A disk that could not answer said that it had no copy

**Found by** an independent test of the stored data. The seeds of `--disk-errors` then found the last two ways below.

**How it showed.** Two homes had no inodes left. `drain` called both drained with nothing copied, and 34 of 50 results went with their disks. A read-only disk served none of its results, and `fetch` called them gone.

**Cause.** SQLite makes a `-wal` file even to read, and the archive took its error for a missing row. The same mistake lay in:

- pieces that had failed to read once, and segments that failed at the start, so that a recovery left out a saved step;
- databases that were set aside, since SQLite reports a read's `EIO` as damage;
- the program's zip file, and `pathlib`'s `exists` and `glob`;
- the row of a large copy, which a read error deleted;
- `zipfile`, which calls an unreadable file "not a zip file", so that the run failed.

**Fix.** A vault's answer is yes, no or unsure, and so is a recovery's inventory. Unsure counts as silence for drains, recoveries and readers. A database that cannot be opened for writing is opened only to be read.
A draining node also reports whether both homes have read back each of its copies. See [the decision](../disk-errors.md).

**Cost.** A run or a drain waits while the last copy of something cannot be read, also if that never passes.

**Test.** `tests/simulation/test_disk_errors.py`, and the last tests of `tests/vault/test_vault_disk_faults.py`.
