# A script's classes and closures meant something else on the nodes

- **Found by** a model tester of the clients.
- **It showed** as other results than inline, with exit 0: no term from `__subclasses__()`, a name registered twice by `__init_subclass__`, a `nonlocal` that `warm_up` set in vain, and an enum without its aliases and its members' attributes.
- **Cause.** cloudpickle's copies lose or repeat these.
- **Fix.** The pickle keeps a closure's variables shared and an enum whole, and a node undoes what a script's hook or metaclass does to the script's own values as a class is rebuilt. A program that calls `__subclasses__()` is refused if one of the script's would not travel. It costs nothing.
- **Tried in vain.** Running no hook at all left a module's registry empty, as a model tester of the fix showed. The same tester found that an enum's attributes made no new version, and that a subclass of an unrelated base was refused.
- **Mended later.** A class was empty when its base or metaclass first saw it on a node. It now has its constants, and one that cannot be copied, such as a `msgspec.Struct`, is refused at once, with the advice to use a factory.
  A subclass now travels if the program may ask for it.
- **Test.** `tests/bundle/test_what_a_script_defines.py`.
