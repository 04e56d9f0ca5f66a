# A library's counter, and the namesake of an attribute, are taken for settings

**Found by** a review of the fixes, and by a trial of the search on 22 libraries.

**How it shows.** The manifest has networkx's `argmap._argmap__count`. A script with `self.name = ...` that uses `scipy.sparse` or joblib has their variable `name`, which differs between processes. No number changes, but the same script can count as another version of its program, and a finished run or a sweep then refuses it.

**Cause.** A class that a setter names counts with all its attributes. An assignment counts for every module with a variable of that name.

**A failed attempt** left out what a class counts up, and texts that the user's code neither spells nor assigns through the module's name. That lost `lib = other; lib.unit = text` in silence, and stored runs that had the counter became other versions. Each could be patched, by comparing two fresh imports and by looking for a module's loops, but only with further guesses. A refusal is the lesser harm, so it was undone.

**In the end,** [no library is searched for settings](../library-settings.md). `tests/bundle/test_hidden_settings.py` has these cases.
