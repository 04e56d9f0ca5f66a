# A run whose name ends in a date was not found by it

**Found by** an independent test of the clients.

**How it showed.** `status melt-20270109` said that there was no such run.

**Cause.** Text that looked like an id was never tried as a name.

**Fix.** It is, if no run has that id.

**Test.** `test_a_name_that_looks_like_an_id_is_found` in `tests/client/test_going_on.py`.

**Cost.** `Cluster.run` asks the leader for an id too.
