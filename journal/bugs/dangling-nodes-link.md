# An operator's `nodes` link that led nowhere gave a raw error

- **Found by** a model tester, as a lead from the code.
- **It showed** as `File exists` from `cluster start`, when the disk behind the link was not mounted.
- **Cause.** The start tried to make a folder in the link's place.
- **Fix.** It names the link and its target, and starts nothing. It costs nothing.
- **Test.** `test_a_link_of_the_operators_own_that_leads_nowhere_is_named` in `tests/cluster/test_local_data.py`.
