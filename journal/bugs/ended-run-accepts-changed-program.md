# A run that had ended early accepted a changed program, and exited with 0

- **Found by** a model tester of the fixes.
- **It showed** as "Published 6 steps", all of them the earlier program's.
- **Cause.** The check for a finished run compared the folder with the most steps that the program allows.
- **Fix.** It compares with the steps at which the run ended. Only a script ends early, and its text is part of its identity, so no change can add a step.
- **Test.** `tests/client/test_ended_early.py`.
- **Second attempt.** That at first also refused the very program which had found the end, if it had added no step. A model tester found that.
