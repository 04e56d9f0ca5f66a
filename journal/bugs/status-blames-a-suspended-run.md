# A status blamed a run that held no core

- **Found by** a model tester of the core, in code that was not yet released.
- **It showed** as `waiting for cores: run d holds 0 of 1 core`, in 126 of 947 statuses while three runs took turns.
- **Cause.** The oldest long task was named, also if its run was suspended.
- **Fix.** Only tasks that hold cores count. It costs nothing.
- **Test.** `tests/sharing/test_who_holds_cores.py`.
