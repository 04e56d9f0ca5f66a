# A third host erased all usage

- **Found by** an independent test of the operator's tools.
- **It showed** as an empty `lockstep usage` and no caps, after a cluster of two hosts had grown as the manual says.
- **Cause.** A member of etcd sets its data aside when the members change, since the nodes can rebuild the ledger. Usage came later, and is on no node.
- **Fix.** The member reads those keys from its old data, and adds them to the new ledger. Copying the whole ledger first would need the empty members to wait for one that may be gone.
- **Left.** If that host starts seconds after the others, the figures show from the next change of leader on, and a day on which that leader has already counted keeps only its count.
- **Test.** `tests/cluster/test_usage_after_a_move.py`.
