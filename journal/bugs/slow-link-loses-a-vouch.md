# A link that was slow for half a minute hung the run for good

- **Found by** a model tester of the core, on real processes.
- **It showed** when a node's word that its files were good waited behind a large shipment on a slow path. No result came again, also after the path was fast.
- **Cause.** A link to which nothing had been added for 30 s was closed in silence, unless a step relied on it. That word did not count as such, so it was dropped with the link and never repeated.
- **Fix.** At first a node relied on the link until the step of its word was published. Now no link is idle until a receipt covers all that it has sent.
- **Cost.** A result still waits behind a shipment on its link.
- **Test.** `test_nor_is_the_link_between_two_agents` in `tests/net/test_lasting_links.py`.
