# Settings that a library hides, and some of the standard library, were lost

**Found by** a review of the known issues.

**How it showed.** After `other.prefer(2)`, `time.tzset()` or `csv.register_dialect(...)` in a script, the nodes computed with the defaults.

**Cause.** A setter was known only by its name, and the standard library was not compared.

**Fix.** A function that the user's code calls also counts as a setter if it returns nothing and stores one of its arguments in a variable. A cache returns its value, and a flag that a library is set up takes no argument. The time zone and `csv`'s dialects are listed, and the standard library's modules for numbers and text are compared.

A setter may also be a method, and may return its object, an argument or the old value. Only the attributes that it writes count, and an object that it adds to a registry refuses nothing. Counting every method that the script names anywhere was too wide: `__init__` made the random tokens of xarray's locks look like settings.

Still open: state in compiled code without a getter, which nothing can read, and a setter that returns a computed value, which is what a cache does.

**Test.** `test_so_does_one_that_a_library_hides` in `tests/bundle/test_no_setting_is_dropped.py`. The one before it has the standard library.
