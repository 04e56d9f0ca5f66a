# One swallowed handshake between two vaults holds a run up for good

- **Found by** a reading of the code, and then shown in the simulation. It has not been tried on real processes.
- **It showed** as `no result for 5 min: it waits for the saving of step 0`, without a recovery. The path acknowledged a new link's bytes, and passed on neither those nor its end.
- **Cause.** The sender's `_take_link` calls `shake_hands` without a time limit. The kernel's acknowledgements keep `silent_s` at 0, and `_replace_unanswered` sees only links that wait in `receive`.
- **Fix.** The handshake counts as such a wait, whose limit doubles, since a frozen target must not count as unreachable.
- **Test.** `test_one_swallowed_handshake_holds_no_run_up` in `tests/simulation/test_open_delays.py`.
