# Settings that a library's method, property or function with a result keeps were lost

**Found by** a review of the known issues.

**How it showed.** After `other.engine.scale(2)` or `old = other.swap("x", 2)` in a script, the nodes computed with the defaults.

**Cause.** Only functions that return nothing were taken for setters. An [earlier attempt](hidden-library-settings-were-lost.md) to count more broke PyYAML, since it sent registries in part.

**Fix.** `bundle/setters.py` judges by what is stored, and not by what is returned. A function, method or property that the user's code names counts if all that it stores is made of its arguments, and it calls nothing that could change more.
A first version allowed flags and calls. An independent test broke it with `if n != self.n: self.n = n; self._rebuild()`: the key travelled without its table, and the node never rebuilt that.
Only the places that it writes are compared with a fresh import, and they travel together, if all are plain and a fresh import has their holders. A first version lacked that condition, and would have written into pint's lazy registry. Nothing is refused by this rule.
With ordinary use of 22 libraries, among them PyYAML, tqdm, pint, pandas and SymPy, it found nothing, even with every one of their names taken as called.

Independent tests then found two more. An attribute of an object that the script imports by its name, such as SymPy's `global_parameters`, now travels if it is plain. A class whose `set` the script calls as a statement, such as Astropy's `default_cosmology`, is compared, and a difference is refused.

**Not built.** Having the nodes run the script's statements would reach compiled code too. But nothing tells `np.save(...)`, `torch.set_num_threads(8)` or `wandb.init()` from a setting, nor which branches ran. Comparing a step in the script's process with one in a fresh process would run the user's tasks at each submission, and a step is only a sample.

**Open.** A method that does more than keep its argument. State in compiled code without a getter, and in an object that no module holds directly, as pint's registry is.

**Test.** `test_so_does_one_that_a_library_hides` in `tests/bundle/test_no_setting_is_dropped.py`.
