# The status was clean while both copies shared a rack

**Found by** an independent test of the operator's tools.

**How it showed.** After a change of racks it said nothing for 0.7 s. The loss of that rack then put stopped runs' results out of reach.

**Cause.** The status compared the disks with the record, and the leader looks at a stopped run's record only once a second.

**Fix.** It also compares the record's pairs with the racks.

**Test.** `test_the_status_is_not_clean_while_new_names_put_both_copies_in_one_rack` in `tests/simulation/test_racks.py`.
