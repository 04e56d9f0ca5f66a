# A script's classes and closures meant something else on the nodes

- **Found by** a model tester of the clients.
- **It showed** as other results than inline, with exit 0: no term from `__subclasses__()`, a name registered twice by `__init_subclass__`, a `nonlocal` that `warm_up` set in vain, and an enum without its aliases and its members' attributes.
- **Cause.** cloudpickle's copies lose or repeat these.
- **Fix.** The pickle keeps a closure's variables shared and an enum whole, and a node undoes what a script's hook or metaclass does to the script's own values as a class is rebuilt. A program that calls `__subclasses__()` is refused if one of the script's would not travel. It costs nothing.
- **Tried in vain.** Running no hook at all left a module's registry empty, as a model tester of the fix showed. The same tester found that an enum's attributes made no new version, and that a subclass of an unrelated base was refused.
- **Open.** A class is empty when its base or metaclass first sees it on a node. So the run fails for a script's `msgspec.Struct`, and for a hook that needs the class's body or arguments.
  The refusal also stops a program that travels with a call of `__subclasses__()` which no task makes on that base. It stays, since the missing terms were worse.
- **Test.** `tests/bundle/test_what_a_script_defines.py`.
