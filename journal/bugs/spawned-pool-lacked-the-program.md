# A pool that is not forked hung its gang

- **Found by** an independent test of outside tools.
- **It showed** as a run without results or an error. From Python 3.14 on, that is every default pool.
- **Cause.** The program's file is loaded as `lockstep_program`, which a fresh Python could not import.
- **Fix.** A module of that name is now on the path, and loads the program as its parent did (`bundle/spawned/`).
- **The first fix** put a sweep's parameters into the environment, so above 128 KiB no task could start a tool, as an independent test of the late changes found. A bundle's now come from its manifest alone.
- **Test.** `tests/worker/test_what_workers_inherit.py`.
