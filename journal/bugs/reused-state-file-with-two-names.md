# A reused file of a gang's state came back with two names

- **Found by** seed 910071 of the simulation, with `--gangs --sick`.
- **It shows** after a power cut, on a file system whose renames are not journalled. The vault confirmed a copy of a piece whose state it had just overwritten, so a step counted as saved with one good copy.
- **Cause.** An obsolete state's file was renamed, filled and renamed again, with no fsync of the folder in between. The cut kept both its old and its new name. The restarted vault took those for two spare files, and wrote two states into one.
- **Fix.** The folder is fsynced before a file is reused, apart from the path of any write.
- **Not chosen.** To reuse only files that this process wrote needs no fsync, but an inherited file with the right bytes is taken for such a one.
- **Test.** `tests/simulation/test_failing_disks.py`.
