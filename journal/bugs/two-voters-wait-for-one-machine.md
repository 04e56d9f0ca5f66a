# A run on two machines waited for the dead one after a change of leader

- **Found by** a model tester of the core.
- **It showed** on three hosts, of which one was drained. If one of the other two then died with the leader, or stayed off after `cluster stop`, the run waited for it although the third was there.
- **Cause.** The run had no arbiter. Either of its two machines may go on with any newcomer, and a new leader's ledger may be a backup that has forgotten that.
- **Fix.** A drained node that is still up votes as the layout's *reserve*. It is no holder, so its drain ends, and switching it off costs no recovery: the next layout drops it.
- **Limit.** A third machine that was off has restarted, so it is no witness, and the wait is right: the dead machine may have gone on with it, before its disk was put back.
  For the few steps until a reserve that went off is dropped, one holder does not go on with a newcomer alone.
- **Test.** `test_a_run_on_two_machines_goes_on_with_a_drained_third_when_one_dies_with_the_leader`.
