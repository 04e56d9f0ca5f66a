# A node accepted a grant of a replaced ledger's leader

- **Found by** a model reader of the project's own records.
- **It showed** for up to 2 s after the ledger was lost. The cap on cores held.
- **Cause.** An empty ledger got a leader at once, and the old leader cannot know so soon that its ledger is gone. A backup with a released lease, and a leader's leap to a higher epoch, had the same gap.
- **Fix.** A controller waits out a whole lease on an empty ledger, and on a released lease unless it saw the release. A leader that a node outranks stops leading before it leaps. A cluster on one machine marks its ledger as vacant while no controller is alive, so `lockstep run` waits for nothing.
- **Cost.** A cluster on several machines starts up to 2.2 s later.
- **Test.** `test_no_grant_of_a_replaced_ledger_s_leader_is_accepted` and `test_a_released_lease_in_a_backup_does_not_cut_a_later_one_short`. The checker of P4 no longer excuses any such grant.
