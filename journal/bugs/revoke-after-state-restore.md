# A restored state folder confirmed revocations that had no effect

- **Found by** a model tester of the operator's tools.
- **It showed** as a working access file after "bob has no access any more".
- **Cause.** Serials were random, so only the folder knew them.
- **Fix.** A person's serial follows from the root, the name and the number of revocations, and the folder learns the cluster's list. `user add` and `user list` wait 5 s for a stopped cluster.
- **Test.** `test_a_restored_state_folder_revokes_the_credentials_that_it_has_forgotten` in `tests/cluster/test_changing_clusters.py`.
- **Second attempt.** At first a revocation while the cluster was stopped missed a later credential, as a model tester found. The folder now keeps the wish until a leader answers, and `user add` refuses that name meanwhile.
- **Third attempt.** A forgotten credential of 0.3.0 had a random serial, and stayed valid. New serials are shorter than any earlier one, and a revocation also lists one entry that stands for all of the name's longer serials (`test_a_restored_state_folder_revokes_a_forgotten_credential_of_an_earlier_release`).
