# A class that no import finds was another class in each worker

- **Found by** a model tester of the clients.
- **It showed** as other numbers in every run, with exit 0, since `phase is Phase.HEAT` failed. The class was made in a function, by `make_dataclass`, or under another name than its variable's.
- **Cause.** Such a class is pickled whole, and each worker drew its own random id for it.
- **Fix.** Once the program has loaded, a node gives each of the user's classes its name as an id, or a digest of what it holds if several have one name. A `Program` object names a class that a module's variable holds, and no longer copies it, if a fresh import makes an equal one.
  It costs each load one pass over all classes. Stored blocks keep their format.
- **Tried in vain.** Naming every such class dropped what the script had set on it, as a model tester of the fix showed.
- **Open.** A class that is made after the load is still each worker's own. A script's copy still differs from a module's class that no variable of the module holds, or that has changed since the import.
  So does one that 0.6.0 or earlier has saved: such a block does not say whether a task made the class, or which of several it is.
- **Test.** The first five in `tests/bundle/test_one_class_everywhere.py`.
