# A link that was slow for half a minute hung the run for good

- **Found by** a model tester of the core, on real processes.
- **It showed** when a node's word that its files were good waited behind a large shipment on a slow path. No result came again, also after the path was fast.
- **Cause.** A link to which nothing had been added for 30 s was closed in silence, unless a step relied on it. That word did not count as such, so it was dropped with the link and never repeated.
- **Fix.** A node relies on the link until the step of its word is published.
- **Cost.** Such a link stays open during a long analysis. A result still waits behind a shipment on its link.
- **Test.** `test_a_link_is_not_closed_as_idle_while_a_node_s_word_may_still_be_on_it` in `tests/simulation/test_rotten_inputs.py`.
