# With one of three machines dead and another restarted, a run may wait

- **Found by** a review, as a suspicion.
- **Tried** on real processes, with tasks and a gang: the restart came at once, after 4 s and after the recovery, and once with an emptied etcd. The runs always went on.
- **In the simulation,** 288 such stories waited only if the restart came before the run had recovered from the death, and mostly only if the leader or the ledger was lost too.
- **No fix.** That wait is needed. The dead and the restarted machine may have saved a step, or begun an attempt, without the third. The restarted one may have an old disk, so the only copy may be on the dead one.
- **Test.** `test_of_three_machines_one_may_restart_with_the_leader_once_a_dead_one_was_left` in `tests/simulation/test_waiting_out_faults.py` shows that no later restart waits.
