# Copies of a folder shared the nodes' data

**Found by** a model tester of the clients.

**How it showed.** With `--data`, a copy's program extended the original's run, and emptying the copy deleted the original's data.

**Cause.** Every run made its folder the owner of whatever its link led to.

**Fix.** A folder that is not the owner copies the data first, under a lock, and is refused if the original has since gone on with other code. It costs that copy, also after a move to another file system, which leaves the old data behind. The first fix still gave a copy's changed code the steps that the unchanged original had made since, as a model tester of the change found. Folder and data now share a token that each run renews.

**Test.** `test_copies_of_a_folder_do_not_share_the_nodes_data` in `tests/client/test_local_folder_history.py`.
