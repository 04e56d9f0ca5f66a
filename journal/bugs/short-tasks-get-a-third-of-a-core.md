# A run of short tasks got a third of a shared core

Two tests in `tests/sharing/test_turns.py` came and went with changes that only drew other random numbers. Other seeds showed the same faults in 0.7.0. There were four causes, all where runs outnumber cores:

- A run earned nothing while it waited for another's long task, so it counted as even after half of that time. It may now be ahead by the length of the task that waits.
- A task of unknown cost goes to the board, and its worker took the next one without the agent. It now leaves between two such tasks if another run waits.
- A late analysis of unknown cost was barred, and its own simulation took the core for 4 s. Both are now barred.
- Analysis was kept in reserve, although other runs fill the waits. It now goes first.

| Seeds 0 to 5 of the simulation | 0.7.0 | First fix alone | All four |
|---|---|---|---|
| Last step in 120 s beside tasks of 12 s, of about 60 | 33 to 45 | 41 to 52 | 49 to 52 |
| Longest wait for a result, with three runs on two cores | 16 to 27 s | | 16 s |

One wrong guess was to let the analysis win whenever its run owns no core. That raised the longest wait to 22 s.
A run with halos still gets 13 to 49 steps of its 80, depending on the seed.
