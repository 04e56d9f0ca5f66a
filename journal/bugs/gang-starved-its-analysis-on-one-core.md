# A gang with steps of 26 s published nothing for 90 s

- **Found by** the simulation (`--elastic`, seed 902323).
- **It showed** under `static:1` and `grants`, on a node of one core. Results came in bursts, at the lag limit.
- **Cause.** Under a policy that lends no cores, a gang never paused for its analysis, which was taken to have cores of its own. There it had none.
- **Fix.** A gang pauses wherever its analysis owns no core.
- **Test.** `test_on_one_core_a_gang_that_lends_none_still_lets_each_step_be_analysed` in `tests/simulation/test_gangs.py`.
