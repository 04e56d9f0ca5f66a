# Settings that a script makes within installed libraries

## The problem

Nodes never run the script, so `np.set_printoptions` or `pd.set_option` in it changed an inline run's results and not a cluster's. Six settings travelled, from a list, and all others were lost in silence.

## The design

`bundle/library_state.py` reads the libraries that the program imports, asks a fresh process for the same places, and takes the difference. It knows no library by name.

- A variable counts if it is meant to be set: a context variable, one named for settings, also within a thread-local, one that a setter writes, or one that the user's code assigns. So does `get_x()` where the user's code calls `set_x`, and each property of a configuration object.
- Plain values travel. Then a child loads the program, and every difference must be there, or the program is refused. That covers functions, and what compiled code keeps.

With NumPy, SciPy, pandas, scikit-learn, xarray, ASE, SymPy, h5py, Numba, Dask and JAX, ordinary use of each gave no difference. All 11 settings that were then tried were found: 8 can travel, and 3 can only be refused (JAX's, h5py's and `scipy.special.seterr`).
The fresh process costs 0.2 s with NumPy, 0.5 s with Numba and 4.7 s with all of those. A sweep pays once.

## Options

| Option | Result |
|---|---|
| Comparing every variable of a library | Caches and flags differ after any use, and a flag that a library is set up [must not travel](bugs/module-values-do-not-travel.md). Not built. |
| Refusing every difference | Nearly every program imports NumPy, and many notebooks set its print options for themselves. They follow the manual, and would stop working. Not built. |
| Repeating the script's calls on the nodes | `np.save(...)` looks like a setting. Not built. |
| Visiting each nested value once | NumPy's default options are one dict under two names until they are set, so all of them seemed new. Only whole variables are now skipped. |
| Sending only the keys of a thread-local that differ | scikit-learn makes its dict on first use, so the load failed. Such variables now travel whole. |

## What is left

The six listed settings stay: stored bundles name them, and most lie in compiled code, where a comparison could only refuse what the manual promises.
The rule is wide, but no proof. It cannot see state in compiled code without a getter, nor a private variable that has none of the marks above, since `_ready = True` and `_exact = True` look alike.

## The standard library

Only its modules for numbers and text are compared, since nearly all that scripts set there describes their own process: logging, start methods, signal handlers.
Five other settings change a result without an error: the `decimal` context, the locale, the time zone, the first weekday and `csv`'s dialects. Those are listed by name.
The locale counts only if the user's code names `setlocale`, because window toolkits set it too, and a plot would otherwise make the program another version.

A value that a library keeps in a private variable is [found by the function that keeps it](bugs/hidden-library-settings-were-lost.md). What stays open is state in compiled code without a getter, and a private variable that only a method, or a function with a result, writes.
