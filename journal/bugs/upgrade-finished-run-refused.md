# A finished run was refused after an upgrade

**Found by** a model tester of the operator's tools.

**How it showed.** The unchanged file counted as another version of its program.

**Cause.** Bundles were compared, and they name Lockstep's release.

**Fix.** Every manifest has a digest of the program's files. For an earlier one without it, the files are zipped again under that manifest, and the digests compared.

**Test.** `test_a_program_is_the_same_under_a_later_release` in `tests/client/test_local_folder_history.py`.
