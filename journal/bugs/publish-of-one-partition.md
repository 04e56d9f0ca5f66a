# One partition's block was published in silence

- **Found by** a model tester of researchers' programs.
- **It showed** when the block was inside a list or dict, or came from a task that took `step.counter` or a sum beside `step.partition`.
- **Cause.** The guard looked only at a bare block, and took every task of reduced blocks to be the same everywhere.
- **Fix.** The guard finds every block in the value. Where each partition makes a published value for itself, the reduction that ends each analysis refuses it if both the calls and the values differ. It costs one small task for each partition and step.
- **Tried in vain.** Comparing only the values, by their places. A second tester showed that it refused a plot with a date in it, and a value beside one of `gather`.
- **Test.** `test_a_mistake_in_a_step` in `tests/model/test_model_mistakes.py`.
