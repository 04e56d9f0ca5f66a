# A module that only the script imported changed a setting, and the nodes ignored it

- **Found by** a model tester of the clients.
- **It showed** as the file's `RATE` on the nodes, after `import lab.hot_case` had set another.
- **Cause.** The check imported every module of the package that the script had imported. A node imports only what the program names.
- **Fix.** The check imports what a node may, in a node's order, and so refuses the program. Another order excuses only a container, and one that such a module fills is no cache.
  Code that calls `import_module` may reach any module, so it is checked as before. It costs a refusal if such a module changes a value that no task uses.
- **Found later,** by a model tester of this fix: a module that the nodes reach through a pickle was no longer checked. The rest of a package is now imported last, and compared too.
  The order of those imports, and a class that one of them adds to a dict of classes, were then refused. Both are excused.
  That excuse hid a replaced class in a dict keyed by pairs. It now holds only for a dict whose members are each compared, so an addition to any other is refused.
- **Last fix.** A task that looped over such a dict missed the class. The pickle now names each module whose import made the dict grow, even from empty, so the nodes import it. It costs them that import, and a script that imports other such modules makes another version.
- **Mended later,** by [one rule for all modules](../naming-code.md). Such a module was still missed if the dict was private, or if the task asked for `__subclasses__()`. If its import needs a file that does not travel, the program is now refused.
  A package's module that only the script uses may now read the command line. To leave such modules out of the older check was tried, and gave wrong answers where a task reached one through a pickle.
- **Test.** `test_the_nodes_have_what_the_scripts_imports_have_set` and the three after it, in `tests/bundle/test_what_a_script_sets_up.py`.
