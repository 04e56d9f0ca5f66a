# A host whose probe had failed was started without the check of its disk

- **Found by** a model's review of `cluster start`.
- **It showed** in a test as a start on a host whose first SSH connection was reset. Both copies could then lie on one shared disk.
- **Cause.** The start assumed that such a host would fail again.
- **Fix.** It is left out, and reported with the hosts that could not start.
- **Test.** `test_a_host_that_could_not_be_examined_is_not_started` in `tests/cluster/test_shared_file_systems.py`.
