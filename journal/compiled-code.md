# One cache of compiled code, which travels with a run

## The problem

A new cluster's first run took about 100 s. Each node compiled the same 63 kernels, which is 47 s of one Emerald Rapids core, since a node's other cores belong to its grants.
There were also three caches with three rules: Numba's, with five patches; the adapter to LAMMPS, which confinement linked into each home; and the plugin's libraries.

Numba's key had the file's time and the processor's exact features. So no copy of a cache served another machine, and the loops of `exact_numpy` outlived changes to `elementary`.

## Options

| Design | Verdict |
|---|---|
| One node compiles, and the others fetch it | Not built. Loading has no link between nodes, that node has one core for it, and a cache that one user's task fills for all would let it plant code. |
| `cluster start` compiles on each host | Not built. It cannot know a potential's shapes, and each upgrade would repeat it everywhere. |
| Compile for `x86-64-v3` or `v4` only | Not built. It sets the target of the user's own Numba code too. |
| **The client compiles, on up to eight cores, and the bundle carries the entries** | Kept. A run already brings its own code, so this needs no new trust. |

## The design

- An entry's name is a digest of its sources, constants, closure, types, the release, and the compiler's versions and settings. A checksum follows its content.
- Numba's entry has LLVM's optimised code beside the machine code. A processor of another model makes its own machine code from that.
- Only processors with equally wide registers share entries. Across widths the digits would be right too, but loops would keep the other's shape for good.
- What a run has brought is never copied into a cache. Machine code that a node makes from it is named for a digest of that very code, so only a run that brings the same finds it.
- The runtime knows no cache. `sent_along` adds one file to a bundle, outside its manifest, so a program stays the same program. Only submissions to a standing cluster have it.

Numba's own caches are no longer patched.

## Figures

The warm-up of Lennard-Jones with the usual analysis, on one core of a crowded Emerald Rapids, in one run each:

| | Seconds |
|---|---|
| Compiling | 47 |
| Loading | 1.0 |
| Loading, the first time on another model of processor | 4.4 |

The entries add 1.6 MB to a bundle, and each submission pays that second of loading to learn which they are. A list of the clusters that already have them would save it, but would be wrong for each new node.

From `submit` until a one-step run of Tersoff was done, on a new cluster of two stand-in nodes whose cache was not the client's. All had the same three cores, and each is one run.

| | First run | Second | The nodes compiled |
|---|---|---|---|
| 0.9.2 | 43 s | 4.0 s | Their kernels, half each, since they share a machine |
| Now | 34 s | 5.9 s | Nothing. They had no C++ compiler. |

So with few cores the client takes most of the time that the nodes took. Separate machines were not timed.

With empty caches, the first step of YBCO's ACE came after 24, 25 and 26 s on 32 threads of an EPYC. That of a further potential, a NEP of four elements, came after 5, 6 and 6 s.

## Open

- A login node with AVX2 spares nodes with AVX-512 nothing. It could compile for them, if nodes reported their registers.
- A `Program` object, and a checkpoint's own program after an upgrade, bring no code.
- A first run compiles in two waves, before and after a pair style's check. Starting the analysis's kernels with the first might save 5 s.
