# Compiling in parallel

## The problem

A first run of `md` compiled 40 kernels, one after another, for 33 s of CPU. Every node did all of it, even on one machine. The longest were the ray tracer, with 6 s,
and two small kernels with 3 to 4 s each. They assign an array to a slice or call `np.append`, which brings in much of Numba's library.

## Options

| Design | Verdict |
|---|---|
| Compile while installing | Not built. A wheel has no such step, and the login node's processor may not be the nodes'. |
| A pool over a list of kernels | Not built. The analysis's kernels get their types from their first call, so there is no list. |
| **All processes run the warm-up, and pass over what another has claimed** | Kept. It needs no list, nodes on one machine share the work too, and a warm cache forks nothing. |

A claim is an abstract socket address, which ends with its process. Locks in the cache's folder would share the work among machines as well, but would have hundreds of nodes poll a file server.
After a minute a process ignores all claims, so a paused node delays the others but cannot stop them.

## What it gains

Two nodes on two cores had their kernels after 18 s, and the whole command took 27 s. More cores were not measured. The analysis's kernels wait for each other's results and take 9 s together,
which is the floor. The check of a `pair_style` compiles its kernels before the warm-up, on one core.

## What went wrong

At first a node's fork server also forked helpers. On six cores, the README's first run then took 15 s in all. But those helpers held no row of the core table, and the fault tests' check of P4 saw five threads on a node of one core.
Now a node compiles in one process, by the rule that `parallel_map` already had, and only an inline run has helpers.

## Helpers are not built

Numba optimised each inlined helper with all that it calls, and made machine code for it, at every level of nesting. `kernels/helpers.py` stops at LLVM's code.
The demo's 74 kernels then took 36 s of one crowded core in place of 48, and the sweep 5.8 in place of 10, in one run each. They run as fast. Most of the rest is Numba's own Python.

## The client fills the cache

With the resident timestep there were 64 kernels, of 41 s. The first program that an installation loads now forks up to eight helpers, before any node starts.
On four crowded cores, the README's first result came after 11.9, 12.9 and 16.3 s, and with a full cache after 4.3. On 32 contended cores, a whole run of one step took 19.5 s, and 50 in 0.7.0.

Collecting no garbage while compiling saves 15%, for 250 MB, so it is collected seldom. Skipping LLVM's passes and machine code for each inlined helper saved another 15% in one try,
but needs more of Numba's internals, and was dropped: most of the time is Numba's own Python.

## Before a pair style's check

That check compiled on one core. Helpers now compile its kernels first, with the sweep. On four crowded cores, a whole first run of one step of Tersoff took 20, 27 and 24 s, in place of 26, 29 and 28. The README's melt took 15 s.
The C++ adapter and the analysis's kernels still come afterwards, one after the other.

## One wave in place of two

On eight cores, a first run of SNAP waited 15 s for the sweep before the check, with most helpers idle, and 14 s for one kernel of the renewal after it. The analysis's chain takes 12 s.
Now all kernels that do not depend on the run begin before the check, the slowest first. The analysis's come from a stand-in for the system, since the real one needs the potential's cutoff.
An inline run of one timestep took 25, 24 and 24 s in place of 33, 34 and 32, in turn. The adapter's 4 s still come alone, and then 2 s for the integrator.

## The rest in the same wave

On eight cores, the main job was ready to submit after 27.8 s with a cold cache, of which its kernels took 94 core-seconds. The nodes compile nothing, since the client sends all along.
A list of each kernel's start and end showed a wave of 13 s, then the adapter alone, and then 7 s for one kernel of the integrator, which depends on nothing in the run.
The integrator's kernels now join the wave, and the client builds the adapter while it waits for its helpers. That took 19.9 s, in one run each. The sweep's 11 s on one core are the floor, and about 5 s are there with a warm cache too.
