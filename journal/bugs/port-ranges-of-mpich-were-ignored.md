# A site that gave MPICH or Intel MPI a range of ports was refused

- **Found by** a review of the check for firewalls.
- **It would show** as "reaches only Lockstep's own ports" at the start of a gang.
- **Cause.** The check tries a port of the kernel's choice unless a range is set, and knew only three variables for that.
- **First fix.** It knew MPICH's and Intel's too. That [hid a firewall](port-range-hides-a-firewall.md).
