# Later ranks could not append to a tar file, or to HDF5 with `libver="latest"`

**Found by** an independent test of the clients.

**How it showed.** After one stop, every resume failed.

**Cause.** The archive's end and the superblock's flags are written only at the close.

**Fix.** Each step's end writes them (`files/closed_look.py`).

**Cost.** None that was measurable.

**Tests.** `test_later_ranks_append_to_a_file_that_stays_open`.
