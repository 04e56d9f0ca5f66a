# Two tests could be given the same ports

- **Found by** a model tester of the services, after two tests of etcd had failed in one run of CI.
- **It showed** as "address already in use" in two clusters at once, until both tests gave up.
- **Cause.** `free_ports` let go of a range at once, and its servers bound it seconds later.
  One of the two tests could also take `etcd --version` for the member, and freeze that.
- **Fix.** Each ten ports have an abstract Unix socket as a lock, held until the test's process ends. Unlike a bound port, it does not
  get in the way of a server or of `lockstep doctor`. The second test looks for etcd's `--data-dir`. The product is unchanged.
- **Test.** `tests/cluster/test_reserved_ports.py`.
