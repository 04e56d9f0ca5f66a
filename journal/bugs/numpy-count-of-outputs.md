# A NumPy integer as `outputs` killed the worker

- **Found by** a model tester of researchers' programs.
- **It showed** as "its worker exited with code 1, 4 times", while `--inline` ran.
- **Cause.** The count went into a message as it was. So did NumPy texts as names.
- **Fix.** Both become plain values at the call. It costs nothing.
- **Test.** `test_numpy_integers_and_texts_shape_a_graph_on_a_cluster` in `tests/model/test_published_values.py`.
