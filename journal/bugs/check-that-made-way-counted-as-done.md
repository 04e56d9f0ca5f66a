# A check that made way for a result counted as done

- **Found by** a test of a restarted node with wrong numbers, once another change had shifted its timing.
- **It shows** as a step that is saved with a newcomer's first long task, which nobody has compared. Here a later vote put the step in doubt.
- **Cause.** A check of a later step is ended if the next result needs its core. Its asker took that for a refusal, tried the other peers with the same outcome, and went on.
- **Fix.** The node that ends a check begins it again when its step is the next to be published.
- **Left.** An asker still gives up after five times its longest task, since a peer may hang.
- **Test.** `test_and_is_found_out_before_anything_that_it_computed_is_saved`.
