# A node accepts a grant of a replaced ledger's leader

- **Found by** a model reader of the project's own records.
- **It showed** for up to 2 s after the ledger is lost. The cap on cores holds.
- **Cause.** The old leader cannot know at once that its ledger is gone.
- **Fix.** **Open, and not tried.** An empty ledger's leader would have to wait out a lease at every start.
- **Test.** `test_no_grant_of_a_replaced_ledger_s_leader_is_accepted` in `tests/simulation/test_open_faults.py`, which is expected to fail.
