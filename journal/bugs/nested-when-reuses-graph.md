# A `when` inside a question of `when` gave a stale graph

- **Found by** a model tester of the data path.
- **It showed** as kicks that were never applied on a cluster, with exit 0.
- **Cause.** While a question was tried on later steps, an inner `when` answered for the present one.
- **Fix.** An inner `when` answers for the step that is being tried. It costs nothing.
- **Test.** The nested case of `test_a_graph_is_reused_only_while_it_holds` in `tests/model/test_graph_reuse.py`.
