# `read_snapshot` ran code from a file by default

**Found by** a review of the manual.

**How it showed.** The manual only warned of it.

**Cause.** `trusted` was true unless the caller said otherwise.

**Fix.** It is false. A plain dataclass is still read if the reader has imported its module, since no code comes from the file for that.

**Test.** `tests/client/test_foreign_snapshots.py`.

**Cost.** Code that reads its other classes from a snapshot must add `trusted=True`. The error says so.
