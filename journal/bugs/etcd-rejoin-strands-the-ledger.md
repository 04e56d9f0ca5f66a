# Two living control hosts could wait for each other for good

- **Found by** a model tester of the services.
- **It showed** when one host died just as another's member laid its data aside to rejoin. No controller led again.
- **Cause.** No rule covered one member with data, one that is empty, and one that is silent. The same held for a damaged disk, and for disks of two foundings.
- **Fix.** A member that hears others for 30 s, none of which has its etcd's data, stops its etcd. If one of them has a newer etcd, it sets its data aside.
  Otherwise it forces a new cluster from its data on a port that no controller knows, adds an empty member, and only then starts again in the open. So an etcd of one never serves.
  A member whose etcd ends over its data, while a fellow's or a newer one runs, counts as empty. It costs about 40 s without a leader, where an operator was needed.
- **Tried in vain.** Both members founded an empty ledger. It served, but after a lost ledger the run waits for the dead machine, which may know a later state.
- **A fault of the first fix.** A second tester had the third member return after one of the two had died. The survivor's etcd told it that it was removed, and it restarted for ever.
- **Test.** `test_two_members_serve_without_the_third_whatever_their_disks` in `tests/ledger/test_etcd_faults.py`.
