# `render` overwrote a run's frames

- **Found by** a model tester of the clients.
- **It showed** as damaged frames after `render SNAPSHOT -o out/frames`.
- **Cause.** The guard looked only at an output folder that was given as DIR.
- **Fix.** It asks whether the target holds the frames or files of any output folder, also through a link.
- **Test.** `tests/apps/analysis/test_render_again.py`.
