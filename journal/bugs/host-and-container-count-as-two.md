# A host and a container on it counted as two machines

- **Found by** a model tester of the operator's tools.
- **It showed** as saved steps with both copies on one disk.
- **Cause.** One went by its host name and the other by the boot id.
- **Fix.** Both go by the boot id. The cost is a machine name that is harder to read, and changes at a reboot.
- **Test.** `test_a_container_is_on_the_machine_of_its_host` in `tests/cluster/test_changing_clusters.py`.
