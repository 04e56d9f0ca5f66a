# A pool that is not forked hung its gang

- **Found by** an independent test of outside tools.
- **It showed** as a run without results or an error. From Python 3.14 on, that is every default pool.
- **Cause.** The program's file is loaded as `lockstep_program`, which a fresh Python could not import.
- **Fix.** A module of that name is now on the path, and loads the program as its parent did (`bundle/spawned/`).
- **Test.** `tests/worker/test_what_workers_inherit.py`.
