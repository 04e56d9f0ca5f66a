# A pause during the upload was confirmed and ignored

- **Found by** a model tester of the core, and by a model fixer.
- **It showed** as a `pause` that returned only when the run had computed all its steps.
- **Cause.** The leader had no rule for that phase, and so changed nothing.
- **Fix.** The leader puts the request off, and the client repeats it. If the upload takes over 20 s more, `pause` fails and says why.
- **Test.** `test_a_pause_during_the_upload_is_not_dropped`.
