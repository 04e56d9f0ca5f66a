# A site that gave MPICH or Intel MPI a range of ports was refused

- **Found by** a review of the check for firewalls.
- **It would show** as "reaches only Lockstep's own ports" at the start of a gang.
- **Cause.** The check tries a port of the kernel's choice unless a range is set, and knew only three variables for that.
- **Fix.** It knows MPICH's and Intel's too.
- **Test.** `test_a_site_s_range_of_ports_is_recognised` in `tests/gang/test_ordinary_sites.py`.
