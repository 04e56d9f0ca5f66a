# An erase deleted the data of a cluster that still ran

- **Found by** a model tester of the operator's tools.
- **It showed** once the state folder of a running cluster on one machine was moved or deleted. `stop --erase` said that no cluster ran, and deleted `DIR.nodes` under it. A copy of a state folder did the same through an operator's own link.
- **Cause.** Only the state folder was locked, and an earlier fix let an erase do without that folder.
- **Fix.** The launcher also locks the data, and an erase holds that lock while it deletes. It costs nothing.
- **Found on the way.** An erase deleted any folder named `node-*` there, whoever had made it. With a cluster file it deleted first, and then said that nothing was erased. From a moved state folder it left the runs, without saying so.
- **Test.** `tests/cluster/test_local_data.py`.
