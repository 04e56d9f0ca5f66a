# The learned kernel near its roofline

## The problem

On 2 × 16 threads of a Zen 3, whole runs had 6.8 times the peer's speed for ACE's copper, and 4.6 for NEP. The goals are 12 and 10.

The kernel alone, on all 32 threads at once, took 47 to 49 µs an atom for copper, 6.3 to 7.2 for carbon and 5.0 to 5.4 for MoTaVW.
Whole runs took 58 to 69, 7.7 to 9.5 and 6.6 to 8.0. So the kernel is three quarters of a run, and waiting for other ranks is a fifth.

## The roofline

A core starts eight multiply-adds of doubles in a cycle, and two threads share it. The clock is taken to be 3 GHz. The passes' counts are from the machine code, and the rest by hand.

| For an atom, after the changes below | Copper | Carbon | MoTaVW |
|---|---|---|---|
| Operations for a bond, in the first pass and the second | 663, 1,110 | 339, 636 | 207, 408 |
| Bonds with angles, padding included | 141 | 37 | 40 |
| Cycles in all, with products, networks and lists | 39,000 | 7,900 | 5,500 |
| µs of a thread at that rate | 26 | 5.3 | 3.7 |
| µs that the kernel takes | 39 | 6.2 to 6.7 | 4.6 to 5.1 |
| µs that the goal allows a whole run | 31 | 4.3 | 3.5 |

So in double precision, NEP's goal lies beyond this roofline, and copper's needs 84% of it with no waiting. Gathers are 3 to 10% of the time, and each bond has one root and one division.
Spills were many: copper's second pass had 234 stores where 3 are needed, since LLVM put one of two chains of sums off and kept all that it would read.

## What was changed

Old and new shared one core of a crowded Zen 4, so that both met the same neighbours. These are the new code's shares of the time before it.

| Change, with AVX-512 | Copper | Carbon | MoTaVW |
|---|---|---|---|
| The second pass goes order by order, an empty instruction pins each partial sum, and a harmonic's slope is the next harmonic | 0.90 | 0.85 | 0.86 |
| Then reduced radial functions, nodes in blocks, no padding to an even number of rows, and the last rows first | 0.95 | 0.96 | 0.97 |
| All of that, compiled for AVX2 | 0.79 | 0.87 | 0.91 |
| Then at most ten sums at once, under AVX2 | 0.85, but 1.01 at best | 0.99 | 1.00 |

The changes within a row were not timed apart. MTP's levels 16 and 22 went to 0.84 and 0.81, and YBCO to 0.96. Forces moved by at most 2e-13 of the largest, and both instruction sets give the same bytes.

- **Reduced radial functions.** Any basis of a degree's five functions serves, since their sums can be mixed back once for each atom. One with an identity in it has 60 products in place of 85.
  Its pivots are always terms 1 to 5, because pivots of their own would give each pair of elements its own shape to compile.
- **Nodes in blocks.** The way back is now a sum over each value's uses, four nodes at a time, so one loop serves both ways and mixing too. I expected a third of the time, and copper's share stayed at 17%. It waits for the second cache, not for stores.
- **The pin** first took a whole register. A script's library makes AVX2 code from code for AVX-512, which then did not compile. One lane pins as well.

On the Zen 3 with all threads busy, only copper gained beyond the noise:

| µs an atom, before and after | Copper | Carbon | MoTaVW | YBCO |
|---|---|---|---|---|
| The kernel, in two turns | 48.9, 46.9 → 39.4, 38.5 | 7.2, 6.3 → 6.7, 6.2 | 5.4, 5.0 → 5.1, 4.6 | 5.8, 5.3 → 5.7, 5.5 |
| Whole runs, in three turns | 69, 63, 58 → 63, 50, 50 | 8.6, 9.5, 7.7 → 8.8, 8.9, 8.6 | 6.9, 8.0, 6.6 → 7.0, 6.7, 7.0 | |

A second thread already fills the gaps that spills leave. Afterwards, chunks of one type were halved to 64 atoms, which costs the kernel nothing and lets an idle core take less. That was not timed in a whole run.

## What failed

These are copper's µs on that Zen 3. The commit that adds this entry has both trials as patches.

| Trial | With it | Without |
|---|---|---|
| All rows for four lanes, and then for the other four | 40.4 | 39.4 |
| The same with compact sums, which halves what the first cache must hold | 40.9 | 39.4 |
| Two rows at once in the second pass, which share their loads. Its code probably outgrows the cache. | 48.4 | 39.4 |
| Prefetching the next rows | 39.9, 37.7 | 39.4, 38.5 |
| Mixing in a loop of its own, over four rows | 39.4, 39.8 | 39.4, 38.5 |
| The same over eight rows. Carbon had 5.9 and 6.0. It may be a gain, but was too near the noise for twice the code. | 33.8, 37.0 | 39.4, 38.5 |

Kernels of Tersoff and SW for a single type, from which LLVM drops all look-ups, took 0.90 and 0.97 of the time under AVX2, with the same bytes. That is 4% of a run at most, for a second kernel to compile.

## What is left

- Single precision in the two passes, with two bonds in a register. They are a half to two thirds of the kernel, so it would gain 1.3 to 1.5, for errors near 1e-6.
- A random alloy pads a third of its rows. Weights that are chosen for each lane would spare that, and double the mixing.
