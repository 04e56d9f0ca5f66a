# A learned potential that was cut off inside its last number ran

**Seen.** An `.mtp` file without its last six bytes gave 143,218 eV in place of -53. The last coefficient had lost its exponent. `nep.txt` and `.ace` ran likewise. No release had these readers.

**Cause.** The readers counted the numbers, and a shortened number is still one. MTP's reader dropped the braces unseen.

**Mended.** An MTP must close its braces. The other two must end their last line, unless the last number has the form of the one before it. The error does not fall back to LAMMPS, which reads such files in the same wrong way. A `.yace` or `.yaml` that is cut inside a line is no YAML, but one cut between two functions is a smaller potential, which nothing can tell.

**Tests.** `test_a_file_that_is_cut_off_inside_its_last_number` in `tests/apps/md/test_md_learned.py`.
