# A run on two machines waits for the dead one after a change of leader

- **Found by** a model tester of the core.
- **It shows** on three hosts, of which one is drained or off. If one of the other two then dies with the leader, or stays off after `cluster stop`, the run waits for it although the third is there. Nothing is lost, and the status names the machine.
- **Cause.** The run has no arbiter. Either of its two machines may go on with any newcomer, and a new leader's ledger may be a backup that has forgotten that.
- **Fix.** **Open.** Three ways were weighed, and none was built. A drained node as arbiter would cost a recovery whenever it is switched off, which a drain promises not to. An arbiter that stays one while it is away changes every rule that reads the voters, and lets no other machine stand in. A standby that vouches for the ledger helps only while etcd never stops.
- **Test.** The last in `tests/simulation/test_open_faults.py`, which is expected to fail.
