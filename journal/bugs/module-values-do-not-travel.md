# A value that a script set in its own module was ignored by the run

- **Found by** a model tester of the clients.
- **It showed** as a sweep over `params.RATE` in which every run published the file's default, while `run_inline` was right.
- **Cause.** A `Program` object names the user's modules, and nodes import those from their files.
- **Fix.** A child process imports them afresh, and a program whose modules differ from that is refused. It costs one more import for each submission, and up to ten if something differs.
  Not compared: names that begin with `_` unless a property shows them, containers in closures, what cannot be pickled or differs with every import, and containers that begin empty. A public memo or scratch array that the script has used is refused too, since it looks like a setting.
- **Tried in vain.** Sending the differing values gave wrong answers, as a second tester showed: a copy of `random`'s generator, the script's order of a set, and a flag that a library was set up.
- **Found later,** by a model tester of the clients: a changed enum member, library function, inherited attribute or property went unnoticed, and a logger, a folder spelt `./lib` and a dict that modules fill in another order were refused.
  Objects now count as they pickle, what installed modules hold counts by its name there, and members are compared one by one too. The later imports follow the script's order.
- **Later still,** `setattr` with a constant name counts as an assignment. Taking a computed name for any that the script spells out refused a script that had set nothing, as a model tester showed, and was undone.
- **In the end,** a value that differed only in private state still passed. [One strict comparison](../naming-code.md) replaced these rules.
- **Test.** `tests/bundle/test_changed_modules.py`, and `test_a_module_that_has_changed_since_its_import_is_refused` and the one after it, in `tests/bundle/test_what_a_program_carries.py`.
