# Cores swing between runs whose costs are constant

- **Found by** a model tester of the core.
- **It showed** as 1.1 to 1.9% of the cores changing owner each second.
- **Cause.** A run's demand is averaged over only about one step, so the ripple within a step crosses its dead band.
- **Fix.** **Open, and not tried.**
- **Test.** `test_the_demand_of_a_run_with_constant_costs_stands_still` in `tests/simulation/test_open_faults.py`, which is expected to fail.
