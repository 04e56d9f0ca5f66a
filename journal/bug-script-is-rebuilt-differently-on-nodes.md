# A script's classes and closures meant something else on the nodes

- **Found by** a model tester of the clients.
- **It showed** as other results than inline, with exit 0: no term from `__subclasses__()`, a name registered twice by `__init_subclass__`, a `nonlocal` that `warm_up` set in vain, and an enum without its aliases and its members' attributes.
- **Cause.** cloudpickle's copies lose or repeat these.
- **Fix.** The pickle keeps a closure's variables shared and an enum whole, and a node runs no copied hook as it rebuilds a class. A program that calls `__subclasses__()` is refused if one of the script's would not travel. It costs nothing.
- **Open.** A `msgspec.Struct` of a script has no fields on the nodes, where the run then fails. Its metaclass needs them, and the class's options, before cloudpickle fills the class in.
- **Test.** `tests/model/test_what_a_script_defines.py`.
