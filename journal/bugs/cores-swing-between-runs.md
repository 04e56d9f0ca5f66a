# Cores swung between runs whose costs were constant

- **Found by** a model tester of the core.
- **It showed** as 1.1 to 1.9% of the cores changing owner each second.
- **Cause.** A run's demand was an exponential mean over about one step, so the ripple within a step crossed its dead band.
- **Fix.** The demand is the plain mean over whole steps, in which the phases of a step cancel. It costs the leader one sample for each half second of a run's step.
- **Test.** `test_the_demand_of_a_run_with_constant_costs_stands_still` in `tests/sharing/test_steady_shares.py`.
