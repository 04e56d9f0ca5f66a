# More kinds of a module's setting could be changed unnoticed

- **Found by** a model tester who read the check of a program's modules.
- **It showed** as no refusal after `params.HEAT = Kelvin(500)`, for a subclass of `float`, and after a closure with another keyword default. The nodes would use the file's value.
- **Cause.** The digest had only an object's attributes, and only a closure's positional defaults.
- **Fix.** It has the number and the keyword defaults too. It costs nothing.
- **Tried in vain.** A closure's dict, and an object whose state is all in private attributes, cannot be told from a cache. Counting those refused programs that had only been used.
- **Second fix.** Use changes a value but does not replace it. So the check reads the code of the script or notebook, and compares all of each value that it assigns, or that a module's function which only it uses sets from an argument, except in functions that travel.
  That also covers a container that began empty, and a value that differs with every import, such as an unseeded generator. It costs a refusal for a script that assigns such a value which no task uses.
- **Found later,** by a model tester of the clients: a closure's dataclass or library function, a class from a factory, and a new name that the code asks for with `getattr`. These count now.
- **Tried in vain.** To go by a function's name alone refused modules whose tasks reseed a generator, as a model tester of the fix showed.
  To count every cell that a notebook has run refused it for good. Cells before a `reload`, and values that the nodes assign themselves, are left out.
- **Found later,** by a model tester of that: `self.options = ...` or a method `setup` in a class that travels hid the script's `model.options = ...` or its own `setup`. Owners and qualified names are now compared.
- **Mended later.** Such state was still missed in a value that was replaced in another way, as by `setattr`. The check now [compares all that the program can reach](../naming-code.md). Test: `test_so_does_all_of_one_that_is_replaced_in_another_way`.
- **Test.** `test_every_kind_of_setting_counts`, and the seven after it, in `tests/bundle/test_changed_modules.py`.
