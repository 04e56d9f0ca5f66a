# A rank hung if its parent had used OVITO

- **Found by** the tests of the materials analysis, after ranks got an orderly end.
- **It showed** as inline gangs that never began.
- **Cause.** A rank drops the exit handlers that it inherits. Freeing OVITO's waits for a thread pool that the fork has lost.
- **Fix.** The inherited handlers are kept alive.
- **Test.** `tests/apps/analysis/materials/test_programs.py`, in one process.
