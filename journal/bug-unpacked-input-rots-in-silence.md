# A bad byte in a node's unpacked program gave wrong results

**Found by** a model tester of the core.

**How it showed.** One bit of an input flipped in a node's unpacked folder while the run was paused. The resumed run had wrong values, or failed at every resume and blamed the program.

**Cause.** The vault trusted a folder for as long as its process lived.

**Fix.** The vault keeps each file's digest, and compares them whenever the program starts. It also drops Python's bytecode then. When a program fails, the vault compares them again: a bad file costs a recovery with fresh files, and not the run. That excuse counts once, since a program may spoil its files itself. Each start reads the inputs once more. A file that rots while the program is loaded, and that a task then reads without failing, is still not noticed.

**Test.** `test_an_unpacked_file_that_has_gone_bad_is_unpacked_again` and the one after it.
