# A class that no import finds was another class in each worker

- **Found by** a model tester of the clients.
- **It showed** as other numbers in every run, with exit 0, since `phase is Phase.HEAT` failed. The class was made in a function, by `make_dataclass`, or under another name than its variable's.
- **Cause.** Such a class is pickled whole, and each worker drew its own random id for it.
- **Fix.** Once the program has loaded, a node gives each of the user's classes its name as an id, or a digest of what it holds if several have one name. A `Program` object names a class that a module's variable holds, and no longer copies it, if a fresh import makes an equal one.
  It costs each load one pass over all classes. Stored blocks keep their format.
- **Tried in vain.** Naming every such class dropped what the script had set on it, as a model tester of the fix showed.
- **Mended later,** with [a sealed table of names](../naming-code.md): a class of a module that is imported after the load, and a module's class that no variable of the module holds. One that the script has changed, or that a task makes and passes on, is refused.
  So is a block of 0.6.0 or earlier that does not say which of several like classes it means.
- **Test.** The first six in `tests/bundle/test_one_class_everywhere.py`.
