# What a pickled factory set went to a copy

**Found by** an independent test of the clients.

**How it showed.** After `from model import SETTINGS`, a factory's `SETTINGS["rate"] = 50` never reached the tasks.

**Cause.** The pickle had its own copy of the dict, and the check compared contents only. A nested function also had its own copy of its module's variables.

**Fix.** `bundle/sharing.py` finds each changeable object within the variables that the program reaches, and the pickle names its place. A nested function gets the variables of its module, if that travels.

A place alone is not enough. A factory that sets `model.TABLE = mine`, and that the script has tried once, would get the module's default for `mine`. So the copy comes along, and is used if a fresh import has other contents. That is decided once and noted in the manifest: a node has other paths, and might decide otherwise. Refusing every shared object would have refused most notebooks.

**Test.** `test_what_it_sets_in_a_modules_objects_reaches_the_module` in `tests/bundle/test_captured_once.py`. The two after it have the other cases.

**Cost.** A second pickling.
