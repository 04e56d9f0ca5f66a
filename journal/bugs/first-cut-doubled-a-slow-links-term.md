# A first cut set a node aside for nine minutes

- **Found by** an independent test of the limits.
- **It showed** after a cut of 10 s, on a node whose link had been slow five minutes before.
- **Cause.** A node has one term for all its troubles, and each new one doubled it.
- **Fix.** The term remembers the trouble from which it has grown. A lesser one begins its own.
- **Test.** `test_a_first_cut_is_no_relapse_of_a_slow_link` in `tests/simulation/test_slow_links.py`.
