# A queued run failed for good while nodes were away

**Found by** model testers of the core and of the operator's tools.

**How it showed.** After a restart of the cluster, a large queued run was `failed` with `the run cannot fit`.

**Cause.** It was judged by the nodes that were up in that instant.

**Fix.** It is refused only when every known node is in service or given up. Otherwise it waits, names the absent nodes, and holds no other run up. So a run that can never fit also waits while a node is away.

**Test.** `test_a_run_is_refused_for_its_size_only_when_every_node_is_there`.
