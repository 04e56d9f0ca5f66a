# A further value in a script's sweep failed its finished members

**Found by** an independent test of the clients.

**How it showed.** They were said to be of another version.

**Cause.** The digest of the script included its main part, which no node runs.

**Fix.** That part is left out, with the functions that only it uses, such as `main`. The manifest also has the whole digest, to compare with earlier releases.

**Test.** `test_a_scripts_main_part_is_no_part_of_its_program` in `tests/bundle/test_captured_once.py`.
