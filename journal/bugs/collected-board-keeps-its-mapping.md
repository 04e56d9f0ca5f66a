# Every run left a mapping in each agent

- **Found by** an independent test of the storage.
- **It showed** as agents that died together under `ulimit -v`, after about 65 runs.
- **Cause.** The collector cleared the list of a mapping's ranges before the mapping was freed.
- **Fix.** `Mapping` is not cleared, and keeps its ranges in a tuple. `no_gc_clear` alone did not help: the collector empties the list itself.
- **Test.** `tests/board/test_dropped_boards.py`.
