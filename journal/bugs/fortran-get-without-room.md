# Fortran's `lockstep_get(name, x)` copied nothing

**Found by** a reading of the code.

**How it showed.** The call returned the array's bytes, so a rank that started again went on from whatever `x` held.

**Cause.** Without `room`, the call counted as a question for the size.

**Fix.** It now stops the program and asks for `room`. Standard Fortran cannot find the bytes of an array of assumed type.

**Test.** `test_fortran_cannot_get_an_array_without_its_room` in `tests/gang/test_gangs.py`.
