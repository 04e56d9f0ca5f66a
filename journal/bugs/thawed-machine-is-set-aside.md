# A machine that woke from a freeze was set aside for hanging tasks

- **It showed** as "is back", and 9 ms later "tasks hang there", for a machine that had been frozen for 11 s. The run went without it for two minutes.
- **Cause.** A task's running time included the time in which the agent itself had stood still.
- **Fix.** One look at the tasks adds at most a second.
- **Test.** `tests/sharing/test_frozen_machine.py`.
