# A sweep of 0.8.0 over tuples was refused, or went on with other values

- **Found by** a model's review of 0.8.1, and by the first fixtures of sweeps.
- **It showed** as "another version of this program" for a factory's finished member. A stopped member had lists in its first steps and tuples in the rest, with exit status 0.
- **Cause.** 0.8.0 gave each member what JSON left of its values, and 0.8.1 the values themselves. Members are told apart by their JSON alone.
- **Fix.** A member that 0.8.0 began keeps its lists where it is given tuples or ranges. Any other change of kind is refused, as arrays and keys that are numbers compute otherwise.
- **Test.** `tests/fixtures/test_stored_sweeps.py`, with sweeps that the unchanged releases recorded.
