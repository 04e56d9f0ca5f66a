# A run that had just ended was called short of copies

- **Found by** a tester of operations.
- **It showed** in the last status of a sweep, and of any run that ends within a few steps of getting homes.
- **Cause.** For a run at rest, a home that had not reported its new share yet counted as a loss.
- **Fix.** That counts only while a former keeper or home is away. Otherwise the copies `are being checked`.
- **Test.** `tests/simulation/test_short_steps.py`.
