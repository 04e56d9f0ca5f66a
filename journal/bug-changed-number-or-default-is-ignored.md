# More kinds of a module's setting could be changed unnoticed

- **Found by** a model tester who read the check of a program's modules.
- **It showed** as no refusal after `params.HEAT = Kelvin(500)`, for a subclass of `float`, and after a closure with another keyword default. The nodes would use the file's value.
- **Cause.** The digest had only an object's attributes, and only a closure's positional defaults.
- **Fix.** It has the number and the keyword defaults too. It costs nothing.
- **Open.** A closure's dict, and an object whose state is all in private attributes, cannot be told from a cache. Counting those refused programs that had only been used.
- **Test.** `test_every_kind_of_setting_counts`, and the expected failure after it, in `tests/model/test_changed_modules.py`.
