# `cluster stop` did not say what it had left undone

- **Found by** a model reading the code.
- **It showed** as no word when no run was brought to rest, and as "No running cluster" for hosts started without SSH.
- **Cause.** Every error of the rest was dropped after 5 s, and such a cluster has no launch record.
- **Fix.** A stop waits 20 s for a leader and then warns. For hosts without SSH it fails, and names the command.
- **Test.** `test_a_stop_says_what_it_has_not_done` in `tests/cluster/test_changing_clusters.py`.
