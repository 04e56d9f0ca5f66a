# `MPICH_PORT_RANGE` turned off the test for closed ports, and the gang hung

- **Found by** a trial with a firewall that admits only that range.
- **Cause.** Any variable for a range of ports was taken to mean that MPI keeps to open ones. MPICH 5 talks through libfabric or UCX, which have their own variables, and so it listened elsewhere.
- **Fix.** A range in any spelling is given to every library, and the test always runs, on the range's highest free port. So the site's setting works, and a closed range is named.
- **Rejected.** To call the ranks' own listeners would need no variables, but they do not expect a stranger's connection.
- **Tests.** `test_mpi_keeps_to_a_site_s_range_which_is_tried_first` and `test_a_site_s_range_of_ports_reaches_every_library` in `tests/gang/test_ordinary_sites.py`.
