# A `submit` that was refused for its folder left a run going

- **Found by** a model tester of the clients.
- **It showed** as a second run that ran to its end, after a repeated `submit FILE --out DIR` had exited with 1.
- **Cause.** Without `--from`, the folder was first looked at when the run had been queued.
- **Fix.** The folder is checked first, in every case. It costs nothing.
- **Test.** `tests/client/test_refused_submissions.py`.
