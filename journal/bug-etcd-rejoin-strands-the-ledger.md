# Two living control hosts could wait for each other for good

- **Found by** a model tester of the services.
- **It showed** when one host died just as another's member laid its data aside to rejoin. No controller led again.
- **Cause.** No rule covered one member with data, one that is empty, and one that is silent. The same held for a damaged disk, and for disks of two foundings.
- **Fix.** A member that hears others for 30 s, none of which has its etcd's data, stops its etcd and sets its data aside. So does one whose etcd ends over its data while a fellow's runs. The two then found a new ledger, which the leader rebuilds from the nodes. It costs about 35 s without a leader, where an operator was needed. Forcing a new cluster from the survivor's data was not tried: that data may lack the last writes, and an empty ledger is the safer case.
- **Test.** `test_two_members_serve_without_the_third_whatever_their_disks` in `tests/ledger/test_etcd_faults.py`.
