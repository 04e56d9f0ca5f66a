# A third host could not join two running ones

- **Found by** a model tester of the operator's tools.
- **It showed** as "in use with other settings", while the third founded an etcd of its own.
- **Cause.** The default for `control` grew, which changed every host's share.
- **Fix.** The control hosts stay as they are while a controller answers. Any other change, such as one of `data`, is refused before a host is started or the launch record is overwritten.
- **Test.** `test_a_third_host_joins_two_that_run` in `tests/cluster/test_changing_clusters.py`.
- **Second attempt.** At first only a controller counted as running, so the first two could not return from a reboot, as a model tester found.
