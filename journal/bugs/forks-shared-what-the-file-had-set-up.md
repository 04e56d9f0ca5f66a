# Workers and ranks shared what their program had set up while it loaded

- **Found by** an independent test of the clients.
- **It showed** with exit 0. Tasks read wrong bytes from a file that was opened at the top, and a node's ranks drew the same numbers from `default_rng()`. After `socket.setdefaulttimeout`, the run hung.
- **Cause.** They are forks of one load, so they shared each file's position and began with each generator's state. Lockstep's own sockets took the program's default.
- **Fix.** Each fork opens such files again. The load notes which generators the system has seeded, and each fork seeds those anew. Lockstep's sockets have no time limit.
- **Left.** An unseeded `RandomState` from which the file has already drawn looks like one whose state was set, and stays as it is.
- **The first fix had two faults,** which an independent test of the late changes found. It missed what an unseeded generator spawns, and subclasses of `random.Random`: the seed sequence is now renewed too, and a subclass counts unless it has its own `seed` or hash. And `rank.execute` looked its arguments up as programs before it made text of them, so a number failed (`tests/gang/test_arguments_of_execute.py`).
- **Test.** `tests/worker/test_what_workers_inherit.py` and `tests/gang/test_seeds_of_ranks.py`.
