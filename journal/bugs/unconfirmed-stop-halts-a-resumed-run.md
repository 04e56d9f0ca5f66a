# After any give-up, an unconfirmed stop can halt a run that was resumed since

**Found by** reading the code, after an independent test had found the like for drains. It is still open.

**How it shows.** Some machine was once given up. Later a `cancel` fails for lack of a quorum, and only one node and the ledger have it. The ledger is restored while that node is off, and a `resume` succeeds.
When the node returns, the run fails and asks which order holds. Another `resume` ends that, and nothing is lost. No `pause` is refused, as was first suspected.

**Cause.** `has_struck_off` stays true for ever, so every later stance may be that of a group which knew nothing of the others.

**Not tried.** The flag could end once all machines are back. But a machine that was forgotten never counts as back, and if the flag ends too early, a clock decides silently whether a run computes.

**Test.** `test_a_stop_that_no_quorum_confirmed_does_not_halt_a_run_that_was_resumed_since` in `tests/simulation/test_orders_apart.py` is expected to fail after a give-up.
