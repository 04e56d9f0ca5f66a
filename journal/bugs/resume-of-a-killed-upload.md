# A run was resumed without its program

- **Found by** a model tester of the clients.
- **It showed** as "every copy is lost", after `resume` of a run whose `submit` had been killed.
- **Cause.** To the controller, a resume is what ends an upload.
- **Fix.** The client refuses while the run is uploading, or if it was cancelled before it began and no node gives its program. With the program's file it goes on. A run from a checkpoint that is cancelled with its program uploaded, but not its pieces, still fails only once it is resumed.
- **Test.** `tests/client/test_refused_submissions.py`.
