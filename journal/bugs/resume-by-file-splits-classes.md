# A run that began as a `Program` object and went on as a file had each class twice

- **Found by** a model tester of the clients.
- **It showed** as wrong steps after the resume, since a saved `Phase.HEAT` no longer equalled the program's.
- **Cause.** One file's module has three names: as a script, when it is imported, and when Lockstep loads it. A block's reader knew only one way between them.
- **Fix.** A node takes its program's only class of that name for one of a script, or of a module that is gone. It takes the program's file for the module of its name, unless the program imports that itself. It costs nothing.
- **Found with it,** by a model developer: a frozen dataclass with slots keeps its first version alive, so its name seemed to mean two classes, and a resume kept the old one. That version no longer counts.
- **Found later,** by a model tester of the fix: a script's copy of a class has no slots, so the file's class could not take its saved state. It now can.
- **Test.** `test_a_run_keeps_its_classes_when_it_goes_on_in_another_way` and `test_so_does_a_frozen_dataclass_with_slots` in `tests/bundle/test_one_class_everywhere.py`.
- **A regression,** found by a tester of the fix: the `__setstate__` that a class with slots is given hid that of a mixin. It now defers to one. Test: `test_a_class_with_slots_hides_no_setstate_of_a_mixin`.
