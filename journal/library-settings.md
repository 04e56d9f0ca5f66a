# Settings that a script makes within installed libraries

## The problem

Nodes never ran the script, so `pd.set_option` in it changed an inline run's results and not a cluster's.
Releases 0.8.0 to 0.9.1 looked for such settings in any library, by the names of variables and the bytecode of setters (`bundle/library_state.py` in ecff92dc).
That erred both ways. It missed what compiled code, a method or an imported object keeps: pint's registry, Astropy's `default_cosmology`, SymPy's `global_parameters`.
And it took a counter of networkx for a setting, so a finished run refused its own script. `_ready = True` and `_exact = True` look alike, so no rule about a library's state can tell them apart.

## The design

Do not look at the library. Look at the user's code, of which we know what the nodes run.

**Whatever code may have touched a library of the program, the nodes run it too, or the program is refused** (`bundle/hidden_settings.py`).

- *The program's libraries* are those that `reach.py` meets from the object or factory. A library counts with those that it imports or requires, since seaborn sets Matplotlib's options.
- *Touching* is naming, through any chain of the user's functions and values (`footprint.py`). What the code does with the library is never asked, so a new kind of setting cannot slip through. `exec` and the like touch everything.
  Not followed: functions that are only handed to Lockstep, tasks, which are pure, the factory itself, and instructions that the running frames have not come to.
- *What a variable held earlier* is observed, in the child that checks the program ([below](#values-that-are-gone)).
- *What nodes can run* is an import: of a library, of a user's module, or of a script with the `__main__` guard, which is Python's own sign that an import is safe. They repeat only those that lead to one of the program's libraries.
- NumPy, SciPy and Numba are exempt, since notebooks use them in every cell. Their public variables and their six families of options are compared with a fresh process (`numerical_settings.py`).

A program that uses no other library takes the same path as before, and keeps its digests.

Each of pint, Astropy, SymPy, mpmath, pandas, networkx and ASE was tried with a setting at the top and in the main part, with and without the guard, as an object and as a factory. No node gave a wrong value, and two submissions always had one digest.
pint's registry also needs `__per_process__`, since its contents follow the hash seed.

## Options

| Option | Result |
|---|---|
| Nodes run the whole script up to its submission | `shutil.rmtree("out")` above it would run on every node, as would the script's earlier runs. Landlock cannot be lifted again for the tasks. Not built. |
| Refusing every object that uses another library | Sound and short, but it stops every script whose tasks call ASE, and factories still lose the main part's settings. Not built. |
| A factory inherits nothing, by definition | `pd.set_option` before `lockstep.run(build)` worked in 0.9.1, and would be dropped in silence. Not built. |
| Refusing if the library is imported | Every script imports what its tasks use. It remains for the plain prompt, which keeps no source. |
| Comparing every variable of a library | Caches and flags differ after any use, and compiled state stays unseen. Not built. |
| Repeating the script's calls on the nodes | `np.save(...)` looks like a setting. Not built. |
| Following optional dependencies to their ends | Through the extras for tests, pandas and SymPy shared `packaging` and `pygments`, and a notebook was refused. Extras now count for one step, on one side. |
| Not comparing a library's objects in the user's modules | It would admit pint's registry, but also atoms that an import rattles at random. Ignoring the order of dicts in such objects did not suffice either. Both were undone. |

## Values that are gone

`footprint.py` followed what variables hold at the submission. After `jobs.pop()()` the list is empty, so the setting was lost. So were those by a deleted iterator, a deleted attribute or a default argument.

Code can get only at what it names, and at what those variables held when it began. What it puts into them later, it has named itself. And an import that can have put a library into a variable has touched it, so the nodes repeat that import, and so does the child that checks the program.
That child therefore has the very values that the script has lost. It is told which variables the other code reads, and follows their values after each import (`first_values.py`). This replaced the tracing of second names, which caught only `a = b`.

| Option | Result |
|---|---|
| A variable may hold all that any statement names together with it | Sound, but `symbols = atoms.get_chemical_symbols()` at the top would refuse a main part that prints the list. Not built. |
| Every function of the script counts, once a call's function is unknown | It misses `jobs = [other.echo]` and `tables.pop()["x"] = 2`, which have no such function, and refuses scripts whose tasks' helpers use the library. Not built. |
| Tracing the main part | A tracer begins only at `import lockstep`, slows inline runs, displaces debuggers, and sees no assignment. Not built. |
| **Looking at a fresh import** | Chosen. It refuses only for a value that was really there, and needs no further process. |

A program's own functions need another rule, since every script names them (`handed.py`). Each is followed through variables, arguments, results and `partial`, and counts if it comes to a call, or to a library, as in `map(warm_up, ...)`.
If it goes anywhere else, such as into a list, it counts once any call's function is unknown: computed, or a name that anything but `def`, `class` or `import` binds.
The first form of that rule did not follow them at all. It refused six of eleven ordinary scripts with ASE, which made a `partial` of their analysis and elsewhere called a decorator's argument or `"{}".format`. All eleven pass now.

## The price

A main part that builds `Atoms` for tasks that use ASE is refused, though it sets nothing. The error names the line, and `__per_process__ = ["ase"]` or a move above the guard mends it.
An object whose script the nodes now import has that file in its digest. A finished run of 0.9.1 has no record of the script's top, so it cannot be shown to be the same program, and counts as another version.

Stored runs keep what 0.9.1 captured: `earlier_settings.py` writes those values on the nodes, and recognises a finished run if they all hold in the script's process.

## The standard library

Nearly all that scripts set there describes their own process: logging, start methods, signal handlers. Its modules for numbers and text are compared like NumPy's.
Five other settings change a result without an error, and are listed by name: the `decimal` context, the locale, the time zone, the first weekday and `csv`'s dialects.
The locale counts only if the user's code names `setlocale`, because window toolkits set it too, and a plot would otherwise make the program another version.

## Environment variables

Environment variables do not travel. A run fails before its first step if your code reads one while it loads, or names one that your script has set, and a node has another value or is alone in having one. To get a node's own value, read it in `warm_up` or in a task.
Variables that describe a machine may differ, such as `SLURM_*`, `OMP_*`, and paths under names like `SCRATCH` or `*DIR`. So may one that only the nodes have, if you look it up without a default and its name has a word like `HOST`, `NODE`, `RANK`, `CPU`, `GPU`, `CORE`, `THREAD`, `DEVICE`, `JOB`, `PORT` or `MEM`.
The run also fails if the program names an `input_file` on a node that has not travelled.

## Objects of modules

An object that the script has from a module, as after `from model import SETTINGS`, is the module's own on the nodes too. A view of its array, or the result of its cached function, is a copy, and a factory or `warm_up` that changes one is refused.

## What counts as touching a library

Code touches a library if it names anything of it but a plain constant, itself or through a function that it calls, or if it reads a variable that holds or has held such a thing. A function of the program counts as called once any library gets it, also inside a list. A library counts with those that it builds on. Code that has not run yet does not count, nor does a task, which must [change nothing](../docs/reference/programs.md#tasks-and-blocks).
