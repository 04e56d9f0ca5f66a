# `render` drew grey atoms for stresses that a snapshot lacked

- **Found by** a model tester of `md`.
- **It showed** as a grey frame, with exit 0.
- **Cause.** A missing array became NaN.
- **Fix.** Stresses and forces that the snapshot lacks are refused.
- **Test.** `tests/apps/analysis/test_render_again.py`.
