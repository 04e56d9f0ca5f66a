# A library's setting came from a file that did not travel

**Found by** an independent test of [library settings](../library-settings.md).

**How it showed.** A script's top set mpmath's precision from a file that `configparser` read. The nodes ran that top, lacked the file, and computed with 15 digits in place of 30. A `matplotlibrc` was lost likewise.
So were settings in the main part by a name that was bound anew later, by a view of ASE's masses, and through `vars()`.

**Cause.** To repeat an import gives the same setting only if it finds the same files. The other three were ways to a library that `footprint.py` did not follow.

**Fix.** The child that checks the program notes each name that its imports open, ask about or match. One that is a file at home and does not travel is refused, with `input_file` as the remedy (`bundle/left_behind.py`).
For a factory only relative names count, since the nodes may see the others. Compiled code's own searches are not seen.

**Test.** `tests/bundle/test_hidden_settings.py`.
