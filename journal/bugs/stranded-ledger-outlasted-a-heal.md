# The ledger's own recovery took longer than a heal may

- **Found by** a review of P5.
- **It showed** as 35 s without a ledger, if a voter died while the third member had no data.
- **Cause.** The remaining member always waited 30 s for one with the same data.
- **Fix.** One that has been serving waits 10 s. One that has only started from its disk still waits 30 s, since that disk may be a week old.
- **Cost.** An outage of 10 to 30 s beside an empty member now makes a new etcd, which is treated as a ledger from a backup.
- **Test.** `tests/ledger/test_stranded_member.py`.
