# A run asked for its program although a node had it

**Found by** the simulation (`--moving`, seed 913434).

**How it showed.** After two disks were emptied, the run waited for `lockstep resume RUN FILE`.

**Cause.** Vaults ask only the members of the record, which no longer named that node.

**Fix.** A recovery whose nodes have sought the program in vain lists every node that knows the run as a member.

**Test.** `tests/simulation/test_waiting_out_faults.py`.
