# A program that restored its environment was refused

- **Found by** a model tester of the clients.
- **It showed** as a refusal for variables that the program never used, after `os.environ.clear()`.
- **Cause.** `clear` looks up each variable, which counted as the program's read. Putting the copy back then hid every later read.
- **Fix.** Neither counts any more. It costs nothing.
- **Test.** The last one in `tests/bundle/test_how_scripts_submit.py`.
