# A run that waited for silent machines kept its cores idle

- **Found by** a model tester of the core.
- **It showed** as four of eight live nodes idle without end, while another user's run was `held to its fair share`.
- **Cause.** A run's demand is frozen while it recovers, however long that takes.
- **Fix.** After 30 s of waiting for silent machines or a lost program, a run wants no cores and is granted none until its recovery ends. It keeps its nodes and their memory, so it goes on at once when the machines return.
- **Cost.** It then shares its nodes until the other runs' partitions have left, which takes up to four of their steps. A new leader waits the 30 s again.
- **Test.** `tests/sharing/test_waiting_runs.py`.
