# A factory drew from the script's `random.seed`

**Found by** a reading of the code.

**How it showed.** Each node built the program with another value.

**Cause.** Only NumPy's generator was checked.

**Fix.** A factory that draws from `random` without seeding it is refused, if the user's code seeds it elsewhere.

**Test.** `test_a_factory_may_not_draw_from_the_seed_of_its_script` in `tests/bundle/test_captured_once.py`.
