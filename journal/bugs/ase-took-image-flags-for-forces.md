# ASE took a binary dump's image flags for forces

**Found by** an independent test against other programs.

**How it showed.** With the default columns, all forces were 0 or ±1.

**Cause.** ASE ignores the names in the header, and objects only if there are not eleven columns.

**Fix.** A binary dump has eleven columns only if they are ASE's. Others get a twelfth, so ASE asks for `colnames`. Writing ASE's columns by default would have lost the image flags, and needs forces that not every snapshot has.

**Cost.** Such a dump is 9% larger, and ASE no longer reads it without the names.

**Test.** `test_ovito_and_ase_read_it` in `tests/apps/analysis/test_binary_dumps.py`.
