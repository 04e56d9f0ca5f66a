# A coarse time stamp put a healthy run in doubt

- **Found by** a tester of operations.
- **It showed** as `in doubt: the steps from 0 on`, for a task of 0.15 s whose output held the half second.
- **Cause.** A trial's first vote compares the task's real run with later ones. The second agreed, but lost votes add up across samples, so as to find a fault that comes and goes.
- **Fix.** No first vote convicts, and a task is left out once all nodes change their answer together. Not to count first votes at all would find a node that errs in one task of ten about ten times later.
- **Test.** `tests/simulation/test_wrong_numbers.py`.
