# Atoms that an XYZ file fixes moved

- **Found by** a review of the manual, which only warned of it.
- **It showed** as a slab from ASE whose `FixAtoms` layers were free.
- **Cause.** `move_mask` was not read.
- **Fix.** Such a file is refused until the run file sets `freeze`. Freezing them unasked would guess which stages it is meant for.
- **Test.** `test_atoms_that_a_file_fixes_are_not_set_free_in_silence` in `tests/apps/md/test_md_foreign_files.py`.
