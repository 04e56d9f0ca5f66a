# A dump's run that a result had ended could not go on

- **Found by** a review of [the same fault in spread scripts](ended-spread-script-cannot-go-on.md).
- **It showed** as a refusal of every run file, so the remaining frames needed a new folder.
- **Cause.** Only more steps than at first undo that end, and a dump's run file had no `steps`.
- **Fix.** It takes `steps` as a script does. More than the dump has frames go into the identity, and undo the end.
- **Rejected.** To let any edit undo the end would make dumps the one program that does so.
- **Test.** The last two in `tests/apps/dump/test_existing_dumps.py`.
