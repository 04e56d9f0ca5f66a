# A folder's note named silent nodes after they were back

- **Found by** a model tester of a fix to `checkpoint`, of which this was a regression.
- **It showed** as a `checkpoint` that exited with 1 for good, and said to wait for nodes that were up. They had returned without a kept snapshot.
- **Cause.** The note was written anew only if some piece had turned up.
- **Fix.** It is also written anew once no home is silent. That costs one more attempt at the download.
- **Test.** `test_a_note_no_longer_names_homes_that_are_back_without_the_snapshot`.
