# `fetch RUN A --out B` ignored B

- **Found by** a model's review of the command line.
- **It showed** as results in A alone, with exit status 0.
- **Cause.** The argument and the option mean the same, and the first won.
- **Fix.** Two different folders are refused.
- **Test.** `test_a_fetch_takes_one_folder` in `tests/client/test_going_on.py`.
