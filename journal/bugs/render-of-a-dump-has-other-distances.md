# `render` of a dump used another neighbour distance than its run

- **Found by** an independent test of the analysis.
- **It showed** as a coordination of 12.8 against 8.0 for a later frame, and of 0.06 against 10.7 for unwrapped positions.
- **Cause.** `render` measured the first shell in its own frame, and without wrapping. A run measured again among wrapped atoms.
- **Fix.** Both use one description of the dump, which does not know the chosen frame. The measurement wraps its atoms itself.
- **Test.** `test_render_takes_its_distances_and_types_from_the_whole_dump_as_a_run_does` in `tests/apps/dump/test_what_a_dump_tells.py`.
- **Cost.** `render` also reads the first frame.
