# A program's function reached a library inside a list

**Seen.** `jobs = [warm_up]; scheduler.run_all(jobs); jobs.clear()` in a script's main part was accepted, and the nodes lacked what the call had set.
So were 18 more of 28 such scripts. A local variable did not even need the `clear`.

**Cause.** `bundle/handed.py` gave up on a function once it lay in something else. It then counted only if the script itself made a call of an unknown function.

**Fix.** Whatever may hold the function is followed like the function: the targets of its statement, the object whose method gets it, that object's other names, and attributes by their name.
It counts once one of them comes to a library, or is a library's own object. A few built-in functions, such as `print` and `list`, are known to call nothing.

**Not chosen.** Counting it at any call of a library is shorter, but refuses every script that picks its analysis from a dict and then makes a folder.

**The price.** A key or a sibling that comes out of the same container counts as the function, so handing that to a library is refused, with the line and the remedy.
