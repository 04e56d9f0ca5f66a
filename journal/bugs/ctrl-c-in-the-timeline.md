# Ctrl-C while the timeline was drawn gave a traceback

- **Found by** a model tester of the clients.
- **It showed** as an error of Matplotlib, and exit 1.
- **Cause.** Its native code turns a `KeyboardInterrupt` into errors of its own.
- **Fix.** The signal is handled after the drawing, which takes about a second.
- **Test.** `tests/client/test_interrupts.py`.
