# A restored state folder confirmed revocations that had no effect

- **Found by** a model tester of the operator's tools.
- **It showed** as a working access file after "bob has no access any more".
- **Cause.** Serials were random, so only the folder knew them.
- **Fix.** A person's serial follows from the root, the name and the number of revocations, and the folder learns the cluster's list. `user add` and `user list` wait 5 s for a stopped cluster. A forgotten credential of an earlier release stays out of reach.
- **Test.** `test_a_restored_state_folder_revokes_the_credentials_that_it_has_forgotten` in `tests/launch/test_changing_clusters.py`.
- **Second attempt.** At first a revocation while the cluster was stopped missed a later credential, as a model tester found. The folder now keeps the wish until a leader answers, and `user add` refuses that name meanwhile.
