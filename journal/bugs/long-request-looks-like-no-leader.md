# A long request looked like an outage

- **Found by** a model tester of the clients.
- **It showed** as "no controller leads", for an identity of 2 MB.
- **Cause.** A controller drops the link for a request beyond its limit.
- **Fix.** The client refuses such a request at once.
- **Test.** `tests/client/test_refused_submissions.py`.
