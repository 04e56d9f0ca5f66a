# A takeover that failed forgot the hosts to which it had moved the run

- **Found by** a model tester of the operator's tools, who saw it once.
- **It showed** as advice that did not work. A job with some earlier hosts moved a piece to two new ones, failed, and named only the earlier hosts. A job on those found no copy of that piece.
- **Cause.** After a failed takeover, the list of hosts with copies was put back to what it had been.
- **Fix.** It keeps each new host that shares a piece or a result with no earlier one.
- **Cost.** The next job may need more hosts than the first had.
- **Test.** The case `moved` in `tests/cluster/test_job_keepers.py`.
