# `render` did not find the modules beside a run file

- **Found by** a model tester of the clients.
- **It showed** as `ModuleNotFoundError` for an analysis function that `run` had just used.
- **Cause.** `render` went to the file's folder, but did not import from it.
- **Fix.** It imports from that folder too. For a link that is the link's own folder, as before. It costs nothing.
- **Test.** `test_a_function_imports_what_lies_beside_the_file` in `tests/apps/analysis/test_render_again.py`.
