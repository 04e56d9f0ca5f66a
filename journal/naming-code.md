# Naming code, and the state of a script

## The problem

Five silent faults had one cause: a worker guessed what the submitter meant. It chose among tasks from one line by digests, stack
frames, lists of equal length and, at last, their order. It took a copied class for its own by a random id. A `Program` object was
checked by reading the script's bytecode for assignments, with exemptions for whatever looked like a cache. Each exemption was a way to a wrong answer.

## The design

**One table** (`model/symbols.py`), sealed after `warm_up` (`bundle/sealing.py`), names what no import finds.

| The value | Its name |
|---|---|
| The only one of its name, or of its `lockstep.naming` | That name |
| One of several, all kept under names | Those variables, keys and attributes |
| One of several, with readable contents unlike the others' | A digest of all that it holds |
| Any other | A local name, with a random token of this load |

Forked workers share a load, so local names serve nearly every run. Another load refuses them: a shipped task then goes home, and a
worker that loads for itself fails with advice. A block never holds a local name. It also holds a copy of each class that it names, for readers without the program.

**A factory** runs after a fresh import in every process, so caches, registries and libraries' settings agree by construction. A setting
made outside it would be lost in silence, which is the old fault again. So it gets the same comparison as an object: each variable that it can reach must be as a fresh process has it, before or after the call.

**A `Program` object** has one rule. A child loads the real bundle as a node does, and every variable that the program can reach, private
or not, must have the same digest there (`bundle/reach.py`). If not, a second trial also sends the script's imports and subclasses.
Each is only a candidate until the comparison accepts it.

**What is no setting** is observed or declared, never guessed. An inline run digests those variables before and after each step (`bundle/leftovers.py`), and what it changed itself is excused,
though what `warm_up` changed only for a program with that `warm_up`. A module lists anything else in `__per_process__`.

## Options

| Option | Result |
|---|---|
| pickle's `persistent_id` | It is called for every object: 100,000 floats took 6.1 to 12.2 ms, against 0.9 to 1.2 ms. `reducer_override` is as public, and skips built-in values. With it, a call pickles in 8 to 13 µs, as in 0.7.0. |
| Tasks from one line by value | Sure, but each call would carry its tables, and handles do not pickle. Not built. |
| A digest of the readable part of a closure | Not sure: the readable part may be an index into a list in varying order. Not built. |
| Sending the values that differ | [Gave wrong answers](bugs/module-values-do-not-travel.md). |
| Comparing all variables of a module | A time stamp or an unrelated cache would refuse the program. `params.RATE` now reaches one variable, and any other use of `params` all. |
| Exempting a factory's private variables, unreadable ones, and those that it changes itself | Each lost a setting in silence, such as `configure(5)`, or one key of a dict. Removed. |
| Exempting what differs between two fresh imports | It loses `params.rng = default_rng(42)`. Sending such values would send C pointers too. Not built. |
| Digests as each import ends | It needs an import hook in every script, and misses modules that are imported before Lockstep. Not built. |
| Refusing every object that uses a module | About 300 lines shorter, but it breaks most scripts. Not built. |

The price: a cache that the script has filled by its own calls must be declared, since `_ready = True` and `_rate = 5` look alike.
Watching takes up to 2 s of an inline run, and then a tenth: 3,000 empty steps took 4.6 to 4.7 s, against 1.6 to 2.3 s, and 3 steps took no longer.
The state of installed libraries is not compared, since it is full of caches: [the code that touches them](library-settings.md) is.
Sealing takes 0.08 to 0.12 s for the examples of `md` and LAMMPS.
Packing an object with one small module takes 0.47 to 0.50 s, against 0.31 to 0.37 s in 0.7.0.

## Wrong guesses

- That an import name is always sure. A `def` or `class` in a loop leaves its last result in a variable, which tells only an order. Such twins go through the table too.
- That a variable which holds one of several tasks names it. It may be a loop's leftover, so names count only if all have one.
- That subclasses stay alive once they are unpickled. `__subclasses__()` is weak, and the trial found them gone.
- That 150 lines would do. The table takes about 240, copying classes without cloudpickle's private names 70, and opening what seven releases stored about 100.
- That the factories would leave 900 more lines to delete. The tests of `model/` and `bundle/` run 95% of their statements, and no name in them is unused. What remains serves `Program` objects, which the manual promises, or opens stored blocks.
  Dropping objects that use a module would save about 300 lines, since factories need the same comparison.
