# A new array replaced a function's own constant

- **Found by** resuming a run of 0.7.0 that measured `dipole(positions, types, charges=(1, -1))`.
- **It showed** as 512 charges in place of two, with no message.
- **Cause.** Parameters are filled by name, and `charges`, `molecules` and `box_vectors` had become names.
- **Fix.** A default other than `None` for one of them is refused. Keeping the default would be a guess too: a toolkit program could already have an array `charges`. Any further name needs the same care.
- **Test.** `test_a_constant_of_a_function_is_not_replaced_in_silence` in `tests/apps/analysis/test_any_box.py`.
