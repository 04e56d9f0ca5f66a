# Settings that a library hides, and some of the standard library, were lost

**Found by** a review of the known issues.

**How it showed.** After `other.prefer(2)`, `time.tzset()` or `csv.register_dialect(...)` in a script, the nodes computed with the defaults.

**Cause.** A setter was known only by its name, and the standard library was not compared.

**Fix.** A function that the user's code calls also counts as a setter if it returns nothing and stores one of its arguments in a variable. A cache returns its value, and a flag that a library is set up takes no argument. The time zone and `csv`'s dialects are listed, and the standard library's modules for numbers and text are compared.

Still open: a setter that is a method, or that returns the old value, and state in compiled code without a getter.

**A failed attempt** also counted methods, and setters that return their object, an argument or the old value. It passed those cases, and ordinary use of 15 libraries. But such functions also fill registries, whose objects cannot travel. To refuse those stops ordinary scripts, and to send the rest is worse: after PyYAML's `add_constructor`, the nodes got an empty table, and read every number as text. It was undone.

**In the end,** [no library is searched for settings](../library-settings.md). `tests/bundle/test_hidden_settings.py` has these cases.
