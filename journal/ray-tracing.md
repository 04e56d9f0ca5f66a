# Ray tracing across partitions

**Problem.** Each partition traces its own atoms, yet the frame must equal that of one partition, with ambient
occlusion across borders, and the end of a step must not wait for one core. Timings are from one core of a
shared AMD EPYC, at 1920 × 1080 with four samples a pixel.

## Hidden partitions

In a liquid cut 4 × 4 × 4, a camera ray crosses about four partitions, and each would light its own first hit.
We weighed a second round, which composites depths and sends back what is visible, and did not build it. The halo
that occlusion needs anyway does the same work with no message: its spheres block camera rays but are not drawn,
so a buried face finds itself hidden. Tracing a million atoms took 0.52 s in one partition and 0.67 s in 64.

## The same bytes from any partitioning

- Occlusion is a maximum over blockers, because a sum would depend on their order. Blockers fade out just inside the halo's depth.
- A pixel's normal comes from all the samples on the sphere, hidden or not, since what hides them may be in a distant partition.
- Spheres that touch are in each other's halo, so their owners agree on each sample; equal depths are settled by position.
  Spheres that do not touch are ordered along any ray by the length of their tangent from the eye. So a tile needs one distance for
  each sphere, not one for each sample.
- No operation is fused or approximated.

## Rays

Occlusion reaches only a few atoms, so a visible sphere lists its neighbours once, and each lit point tests 16 soft-edged rays
against them in one vector. That has no noise, which also keeps the PNG small.

Numba has no vector type, so `simd.py` adds one. Our first neighbour search visited set bits in a loop, and spent 240 ns
on each atom, which we put down to mispredicted branches. Appending indices from a table takes 95 ns. That and a branch-free inner loop cut the
pair pass over a million atoms in 64 partitions from 0.93 s to 0.54 s. The first form is in commit 46c2379.

A cold compile takes about 10 s. We guessed that the Python wrappers of inner functions were much of it; dropping them gave no gain that
we could measure.

## Long shadows

With an `occlusion_distance` of 60 Å, a sphere has 3,000 to 7,000 blockers, and every pixel tried them all: 95% of the main job's analysis. The shade is a maximum, so a blocker that cannot raise it may be left out, and no byte changes.

Spheres are now lit after the tracing, each once in a task, and not once in each square. Its far blockers are sorted into shells, and by direction into leaves of 16 (`far_blockers.py`). What the nearer shells have blocked of a ray gives the cone in which a further blocker must lie.
A pixel then tries about 150 near blockers against all rays, and 75 leaves against one ray each.

| ns a fragment, on one core | Before | Now |
|---|---|---|
| The main job for 32 cores: calm, and drops | 3,500 and 6,450 | 1,140 and 2,000 |
| For 448 cores, calm, where a sphere shows in only 130 pixels | 3,900 | 1,550 |
| The study `frames` | 1,890 | 880 |
| Copper at 1080p, with shadows of 10 Å, and of the cutoff | 277 and 125 | 265 and 125 |

Each is one run over the same saved scenes, scaled by a fixed loop that ran in between, since the machine's speed varied by 1.6 times.

- The first form tested one ray against 16 leaves at a time, and gained only 1.9 times. Listing the hits took 87 instructions a test. Now one leaf is tested against all 16 rays, and a chosen leaf's cones serve all its rays.
- Shells that shrink by 0.4, 0.6 or 0.7 for 0.5, 64 or 256 near blockers for 128, and four times as many directions were all within 15% in these scenes, but 64 near ones cost a third more with shadows of 10 Å.
- We had hoped for ten times. But about ten rays stay open to the sky, and a leaf of gas atoms is so wide that they all meet some.
- A tree over the whole scene would spare the sorting, a tenth of the time. By our count a ray would meet several times as many of its leaves. Not built.

## The serial tail

One tree over whole frames would end in one core resolving 8 million samples, and then 90 ms in Pillow at its fastest level.
Instead each band of 64 rows has its own tree and root, which resolves and deflates it in 5–8 ms. Joining the bands' streams takes 0.5 ms.
With run-length deflate, the file is also smaller: 2.06 MB against 2.56 MB. [Large frames](spreading-the-frames.md) are joined only by the client.

## Beside Mitsuba

Mitsuba's LLVM variant is usually its best, and up to about four times as fast as the scalar one. With camera rays alone it takes 1.9 to 3.9 times as long as our
whole frame, and with one ray to the sky 4.6 to 13 times. It is a general renderer whose sky rays have no length limit, so this compares
the cost of a picture, not of a ray.

## What a frame shows

Each visible point sends 15 rays to the sky and one to a lamp. Each half of a bond has its atom's colour, and shows if both atoms do. A transparent background has the fog and the letters of white.
Colour-blind readers can tell the first seven colours of types apart, and also those of the structures.
