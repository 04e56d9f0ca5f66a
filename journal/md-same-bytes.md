# The same bytes on every processor

## The problem

A Lennard-Jones liquid gave another trajectory when NumPy was made to dispatch as on AVX2. I expected the
kernels' vector widths to be the cause. They were not: the kernels spell out eight lanes and every fused
multiply-add, and no reassociation is allowed, so LLVM's code for Nehalem gives the bytes of its code for Zen.

The causes were the transcendental functions. NumPy has other code for `exp`, `log` and `**` on AVX-512, and
glibc has other code for them without FMA. They entered in four places: the first velocities, a thermostat's
decay, the variates of `csvr`, and every call of a user's force function. The analysis already rounds its few
such values, and the synthetic program rounds them to whole bytes and tasks.

## Options

| Option | Verdict |
|---|---|
| `NPY_DISABLE_CPU_FEATURES` in workers | Not built. It slows every user's program, leaves glibc's choice, and comes too late for `run_inline` in a script that has imported NumPy. |
| Hand the force function a subclass of `ndarray` | Not built. A shift such as `np.exp(-a * cutoff)` never meets the subclass. |
| Our own functions from exactly rounded operations, as Numba ufuncs | Built first. Their wrappers are not cached: 3.5 s at each load. |
| The same as cached C callbacks, put into NumPy's ufuncs while the user's function runs | Kept. They load in 0.09 s, and the exchange takes 0.1 ms a call. |

## What it costs

The built-in potentials cost nothing more. In a force function, nanoseconds for each value on one Zen core:

| | `exp` | `log` | `sin` | `r**-12` | `r**2.3` |
|---|---|---|---|---|---|
| NumPy with AVX-512 | 1.1 | 1.0 | 13 | 3.2 | 2.5 |
| Ours | 1.6 | 1.8 | 1.4 | 6.4 | 42 |

A pair costs about 60 ns around the function. Powers that are not whole are slow because the branch for whole
ones keeps the loop scalar.
