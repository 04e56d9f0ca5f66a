# A node of another release never heard of a revocation

- **Found by** a model reader of the controller.
- **It showed** in the simulation. Such a node still serves its copies, so a revoked user could read them.
- **Cause.** The leader told a node that it refused nothing at all.
- **Fix.** It sends that one message, which has had the same form in every release. It costs nothing.
- **Test.** `test_a_node_of_another_release_hears_of_revocations`.
