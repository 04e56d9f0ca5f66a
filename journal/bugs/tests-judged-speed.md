# The tests of the status's verdicts judged the machine's speed

- **Found by** CI, where `test_the_same_work_goes_faster_as_advised` failed once.
- **It showed** as a run that followed the advice and was slower, with the verdict "disk-bound". On a file system that is frozen for 0.3 to 2 s every few seconds, that test and others in `tests/sharing/test_reasons.py` fail.
- **Cause.** They took a real run's first verdict as final, and compared the times of two real runs. The verdict was right: the disk had stalled.
- **Fix.** The real runs keep their files in memory, and wait for the verdict. What needs a quiet machine is now shown in the simulation, with the same thresholds: that the first verdict is the right one, and that its advice helps. `benchmarks/advice.py` times the advice on real runs.
- **Test.** `tests/simulation/test_first_verdicts.py`, and `tests/sharing/test_reasons.py` beside a stalling disk on crowded CPUs.
