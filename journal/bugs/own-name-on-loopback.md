# With its own name as 127.0.1.1, a host failed `md` and hung scripts

**Found by** an independent test of what we assume of sites. Debian and Ubuntu write that line into /etc/hosts.

**Cause.** A rank looked up its own node's name, and listened or held MPI to the answer.

**Fix.** Links between hosts now come [through the node's port](md-behind-a-firewall.md). MPI gets the interface with the node's address, also if that is a second one, or else the one whose route leads to the gang's other hosts.

**Test.** `test_mpi_finds_the_wire_of_a_host_named_by_loopback_or_by_a_second_address` in `tests/gang/test_ordinary_sites.py`.
