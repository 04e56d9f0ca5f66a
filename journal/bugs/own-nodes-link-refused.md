# An operator's own link to the nodes' data was refused

- **Found by** a model tester of the operator's tools, in code that was not yet released.
- **It showed** after `mv st.nodes big/` and a new link `st/nodes`: `cluster start` failed, and `stop --erase` left every run.
- **Cause.** Any link whose target ended in `.nodes` was taken for Lockstep's own, left behind by a move of the state folder.
- **Fix.** Lockstep ends the text of its own link with `/.`, which copies and backups keep. It costs nothing.
- **Test.** `test_a_link_of_the_operators_own_stays` in `tests/cluster/test_local_data.py`.
