# A driver's repeated set-up destroyed saved files

- **Found by** an independent test of drivers and gangs, and a user's trial.
- **It showed** as frames that were gone from an absolute path, zero bytes in a file that all ranks open, and `FileExistsError` in every resume.
- **Cause.** Only files that the first set-up had truncated were protected, by a spare in their own folder. Folders and links were not set aside, and each rank marked a file's length at a time of its own.
- **Fix.** The set-up runs in a folder like the program's. Elsewhere, all that it removes is put back. Ranks meet before they mark a file, which costs two meetings a step.
- **Test.** `tests/apps/drivers/test_files_of_drivers.py`, and the generated drivers.
