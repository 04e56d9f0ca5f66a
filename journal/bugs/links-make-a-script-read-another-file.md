# A linked script read another folder's files

- **Found by** a model tester of the clients.
- **It showed** as a run of the data file beside the link's target, with exit 0. And `link/../x` became the same file as `x`.
- **Cause.** The program's folder came from the resolved path, and places in the bundle from paths that were shortened as text.
- **Fix.** A script's folder is that of its link. An input whose shortened name is another file keeps its real place. It costs nothing.
- **Test.** Two tests of links in `tests/client/test_what_nodes_load.py`.
