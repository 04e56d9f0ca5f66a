# Kernels that wait for their own results

## The problem

On the resident timestep, our forces took 0.3 to 0.7 of tuned LAMMPS's time on one core, and the goal was half of its time for everything.
A profile by instruction showed few operations in a cycle everywhere. The samples lay on the ends of long chains, so latency was the limit.

Times are nanoseconds for an atom of 4,000, on one Zen 5 core, as the best of a second's calls on a stored state. The core's other thread was often busy, which adds up to half.
"AVX2" is the same core with code for Haswell. No Intel processor was measured.

| | Before | After | AVX2, before and after | A floor, by counting |
|---|---|---|---|---|
| LJ | 65 | 47 | 66, 53 | 30 |
| EAM | 124 | 104 | 159, 142 | 60 |
| SW | 106 | 46 | 158, 74 | 25 |
| SW, molten | 170 | 82 | | |
| Tersoff | 123 | 62 | 149, 96 | 30 |
| Tersoff, molten | 320 | 165 | | |
| MEAM | 699 | 637 | 1,075, 1,089 | |
| SNAP with ZBL | 2,630 | 2,320 | 4,280, 4,400 | 1,500 |
| One listing for LJ, EAM, SW | 102, 83, 183 | 64, 51, 92 | 131, 133, 234; 80, 65, 112 | |

## Pairs

Variants of LJ's loops, timed in turns in one process:

| | |
|---|---|
| As it was | 67 |
| No dropping of entries beyond the cutoff, and a constant width of rows | 52 |
| The division last in the gathering loop, where only a store waits for it | 48 |
| Eight far points to fill the gaps in lists, not one | 41 |
| Batches of 64 entries, or the rounding in a loop of its own | No gain |
| No force on the first atom at all, which bounds what a register for it could gain | 3 less |

Dropping entries paid only while lists had the near pairs first. With one far point, each addition to it waited for the last. The real kernel also has types and tallies, and takes 47.

**Listing** now loads eight candidates once, compares them with eight points, and stores a byte for each. Another loop turns the bytes into lists.

## Many-body kernels

These four came together, and halved SW and Tersoff. They were not timed one by one.

- A batch's table is compressed and transposed eight entries at a time. That takes 11 to 18 ns.
- An angle adds only a torque to each of its two neighbours, and each neighbour's force is made from the sum.
- Each logarithm and exponential of a bond order has its own loop, and each series has two chains.
- SW needs no logarithm for the usual powers, and leaves out neighbours within 0.04 Å of silicon's cutoff, whose forces are far below the rounding.

With two types, choosing between broadcast parameters beats gathering them: Tersoff's SiC fell from 105 to 86, MEAM's from 423 to 366, Vashishta's from 1,490 to 1,160, and LJ from 59 to 51.

SNAP adds a neighbour's matrices while it makes them, and reads the slopes where they are. Pairing products with a common factor lost: of 5,807, only 1,328 had a partner.

## Leads

- EAM's second round repeats the first one's gathering, root and interval, which are a third of it.
- With one element, Tersoff's two orders of a triplet could share their angle and their exponential.
- MEAM spends a third of its time on the slopes of screening. Its lanes agree little on which neighbours screen, since ids order those.

## Whole runs

From `benchmarks.md.grain --shape 2 2 --quick` at c9297ad3, on four crowded cores, in one run each of 1 to 6 s at 1,200 atoms a core:

| LJ | EAM | SW | Tersoff | MEAM | SNAP | Vashishta | `tersoff/mod`, in LAMMPS's code |
|---|---|---|---|---|---|---|---|
| 0.83 | 0.99 | 0.57 | 0.80 | 3.0 | 0.41 | 1.11 | 0.56 |

So the kernels no longer decide these. SW's is 46 of 670 core-nanoseconds there. SNAP saves and renders every timestep, and simulates for 0.15 of the time.

## In a hot run

From `benchmarks.md.kernels` with 30,000 atoms on one Zen 5 core, in one run each. Times are nanoseconds for an atom and timestep. LAMMPS has its best build and skin.

| | LJ | EAM | SW | Tersoff |
|---|---|---|---|---|
| Our forces, in the fastest tenth of their calls | 69 | 228, and 167 in another run | 81 | 80 |
| Our listing, likewise | 16 | 4 | 5 | 7 |
| Our timestep, on average | 172 | 308, and 250 | 154 | 138 |
| LAMMPS's `Pair` | 196 | 374 | 221 | 275 |
| LAMMPS's loop | 264 | 389 | 248 | 315 |

So EAM's forces have the worst ratio. They take 126 with 4,000 atoms, which points at the caches. For the others, a third to a half of a timestep is neither forces nor listing.

## Tersoff's variants

`tersoff/mod` and `tersoff/mod/c` differ in the angle, the fade and one exponent, so they are branches in Tersoff's kernel. Their fade is `f * f * (3 - 2 * f)` of the usual one, and needs no second sine.
On one core with 2,000 atoms, in three turns, a timestep of `tersoff/mod` fell from 2,027, 1,511 and 1,866 ns an atom to 151, 153 and 157. Plain Tersoff's forces took 74 to 78 ns both before and after.

`tersoff/zbl` was tried the same way, with a Fermi function on the whole bond and the rest given to the nuclei's repulsion. It missed LAMMPS's forces by 4e-6 to 0.13 on the clusters of the check, which refused it.
The cause was not found, and the code was dropped.
