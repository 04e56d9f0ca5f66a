# An inline run printed "Error in sys.excepthook" at its exit

- **Found by** a model tester of the clients, in code that was not yet released.
- **It showed** after right results and with exit 0, if a task had kept an array from `lockstep.empty`.
- **Cause.** Freeing the array looked up a name of its module, which Python had already cleared.
- **Fix.** The native code holds that function itself. It costs nothing.
- **Test.** `test_an_inline_run_ends_quietly_although_a_task_has_kept_an_array` in `tests/bundle/test_same_program_everywhere.py`.
