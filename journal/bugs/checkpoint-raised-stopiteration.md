# A checkpoint raised `StopIteration` if the ledger went back meanwhile

- **Found by** a model's review of the client.
- **It showed** in a test that asks for a step which is not published.
- **Cause.** Three places took the first result of a feed that can end without one.
- **Fix.** One function does so, and says that the run has gone back.
- **Test.** `test_a_reader_is_told_if_its_step_is_no_longer_published` in `tests/client/test_going_on.py`.
