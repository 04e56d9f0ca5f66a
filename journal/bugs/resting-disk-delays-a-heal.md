# A disk's rest kept a healed node from working within 30 s

- **Found by** a random seed of the simulation for healing.
- **It showed** on two machines. After a heal, four runs found the damage of one earlier fault on the other node, which was set aside. Work went on 30.7 s after the heal.
- **Cause.** The rest after three errors lasted as long as the whole time that a heal may take.
- **Fix.** It lasts 20 s. A disk that keeps failing is tried more often, and each try may cost a recovery.
- **Test.** `test_a_burst_of_errors_holds_up_two_machines_for_less_time_than_a_heal_may_take` in `tests/simulation/test_failing_disks.py`.
