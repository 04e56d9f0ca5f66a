# One partition's block was published in silence

- **Found by** a model tester of researchers' programs.
- **It showed** when the block was inside a list or dict, or came from a task that took `step.counter` or a sum beside `step.partition`.
- **Cause.** The guard looked only at a bare block, and took every task of reduced blocks to be the same everywhere.
- **Fix.** The guard finds every block in the value. Where each partition makes a published value for itself, their digests are compared in the reduction that ends each analysis. It costs one small task for each partition and step. Comparing the calls' bytes was rejected, since equal values can have other pickles.
- **Test.** `test_a_mistake_in_a_step` in `tests/model/test_model_mistakes.py`.
