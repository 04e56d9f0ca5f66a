# `lockstep.run` loaded a factory as for a new run

**Found by** an independent test of the clients.

**How it showed.** `prepared_input` needed its source again, and `earlier_identity()` was empty.

**Cause.** It packed the factory in the caller's thread, without the folder's manifest.

**Fix.** `packing.capture` is the only step in that thread. What it returns is packed like a file.

**Test.** `test_a_resumed_factory_knows_its_run` in `tests/bundle/test_captured_once.py`.
