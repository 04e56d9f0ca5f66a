# The analysis did not follow an undivided axis that shrank

- **Found by** a model tester of `md`.
- **It showed** as a g(r) without second periodic images, and as another frame from `render`.
- **Cause.** Only divided axes were checked, and `render` took the snapshot's box for the first.
- **Fix.** The analysis takes as many periodic images as its distances need. A snapshot's header notes the first box; an older one is rendered as before.
- **Test.** `tests/apps/analysis/test_changing_boxes.py`.
