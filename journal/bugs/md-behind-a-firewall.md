# Behind a firewall with the documented ports, `md` hung in step 0

**Found by** an independent test of what we assume of sites.

**Cause.** Each rank listened on a port of the kernel's choice.

**Fix.** A rank calls the other's node, on its usual port. The agent hands the connection to the launcher, and that to the rank. The greeting and TLS with the gang's key are as before.

MPI listens by itself. We could have relayed it through the node's port too, but its traffic has no authentication, and we would have opened a way round the site's firewall.
So when MPI starts, each launcher tries an arbitrary port of the next. If three tries fail while that node's own port answers, the gang starts once more, and then the run fails with the remedy. `doctor` warns of it.

**Test.** `test_links_need_only_the_nodes_ports_and_mpi_names_its_need` in `tests/gang/test_ordinary_sites.py`.

**Cost.** A new or mended link needs the other node's agent. MPI's start on several hosts takes two more fences. Nodes of 0.8.0 cannot join such a gang.
