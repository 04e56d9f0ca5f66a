# Three legal uses of `carry` stopped the run

- **Found by** a model tester of researchers' programs.
- **It showed** for a list of reduced blocks, for a carry on one partition, and for a step between a carry and a read.
- **Cause.** Only a bare reduced block was spared. Partition 0 judged by its own calls, and kept its mark only in steps that read.
- **Fix.** All partitions say in the last reduction whether they read and carry, and partition 0 keeps the mark in every step. It costs one small carried block.
- **Test.** Three tests in `tests/model/test_published_values.py`.
