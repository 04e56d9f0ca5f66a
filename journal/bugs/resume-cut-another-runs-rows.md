# A driver's resume cut another run's rows from a table

- **Found by** an independent test of the drivers' new state.
- **It showed** without a fault: run A, run B, extend A, and B's rows were gone. And a file that step 0 began by appending got a killed step's frames twice.
- **Cause.** Whoever had made a file was taken for its only writer, and only a set-up could make one.
- **Fix.** A step that appends to such a file notes its number in an extended attribute. The file is cut only if that step was not saved, and the bytes go to `.NAME.unsaved`.
- **Test.** `test_what_another_run_has_appended_is_not_lost`, and the generated drivers.
