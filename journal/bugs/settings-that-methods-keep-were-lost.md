# Settings that a library's method or property keeps are lost

**Found by** a review of the known issues, and by an independent test of the attempt below.

**How it shows.** After `other.engine.scale(2)`, Astropy's `default_cosmology.set("WMAP9")` or SymPy's `global_parameters.evaluate = False` in a script, the nodes compute with the defaults.

**Cause.** Only functions of modules that return nothing count as setters, and an assignment counts only through a module's name.

**A failed attempt,** after [an earlier one](hidden-library-settings-were-lost.md), judged a function or method by its source: it counted if all that it stores is made of its arguments. Only the places that it writes were compared with a fresh import, and they travelled together, if all were plain. That passed five of the six open cases, and found nothing in ordinary use of 22 libraries, PyYAML and tqdm among them. But:

- It would have written into pint's lazy registry and into functions that networkx makes as it runs, so holders had to match a fresh import too.
- With `if n != self.n: self.n = n; self._rebuild()`, the key travelled without its table. A program that set nothing then got wrong numbers, since the node never rebuilt that.
- Allowing no calls or flags mended that case, but left out most real setters. The same guard in a method's caller would still go wrong.

So it was undone. No rule on a library's source tells a setting from half of a cache.

**Not built.** Having the nodes run the script's statements would reach compiled code too. But nothing tells `np.save(...)`, `torch.set_num_threads(8)` or `wandb.init()` from a setting, nor which branches ran. Comparing a step in the script's process with one in a fresh process would run the user's tasks at each submission, and a step is only a sample.

**In the end,** [no library is searched for settings](../library-settings.md). `tests/bundle/test_hidden_settings.py` has these cases.
