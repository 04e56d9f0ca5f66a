# Seeing inside a crystal

A solidifying copper sample rendered as a plain blue cube. Most pictures of a solid are "compute, then hide the perfect
atoms", and the analysis could do neither. All times here are CPU time on one core of a busy 32-core machine.

## Nearest neighbours that no partitioning changes

Adaptive common neighbour analysis and centrosymmetry both begin with an atom's nearest neighbours in order. In a lattice at
rest many distances are equal, and at a surface the choice among them changes the centrosymmetry. The order in which cells
offer candidates depends on the partitions, so ties go by the vector's x, y and z. Each candidate's rank is the count of those
that are nearer, sixteen to a comparison, which needs no branch. Bonds among the neighbours are bit masks, so a signature is a few
population counts.

`python -m benchmarks.render.structure`, two runs of nine repeats, medians in µs for each atom, neighbour search included:

| Scene | Structure | `cna/atom` | Centrosymmetry | `centro/atom` |
|---|---|---|---|---|
| fcc | 0.63, 0.70 | 1.61, 1.86 | 0.87, 0.95 | 1.90, 2.02 |
| bcc | 0.87, 0.85 | 2.37, 3.74 | 0.82, 1.05 | 2.14, 2.53 |
| disordered | 1.04, 1.04 | 1.25, 1.21 | 0.81, 0.89 | 2.68, 2.90 |

That missed the goal of twice LAMMPS's speed without order. We blamed the ranking, because LAMMPS drops most such atoms before it ranks any,
and made it count for 32 candidates at once. The total did not fall. Timing the parts showed 0.31 µs for search and ranking, and 0.53 after them:
many disordered atoms pass the quick test for diamond, and then searched for twelve second neighbours one distance at a time. That search now takes
sixteen distances at once, and ends at the first atom that it finds twice. Disordered atoms take 0.53 to 0.54 µs, against 1.36 to 1.55 in LAMMPS.

We compared with OVITO 3.18 once, outside the tests. On 106,795 copper atoms with dislocations, one atom differed. In shaken fcc, hcp
and bcc crystals with vacancies and surfaces, none of 4,640 did.

Diamond needs the neighbours of neighbours, which would mean a halo twice as deep or a second exchange. We take each first
neighbour's three nearest from the central atom's own list instead. Taking simply neighbours 5 to 16 would fail in hexagonal diamond, which has a thirteenth
atom only 2% further out. Our first search reached 1.65 mean spacings, and a quick test compared the fourth distance with the eighth. That passed
every test at 3% shaking, but at 8% it differed from OVITO on 89 of 1,704 atoms. With 1.8 spacings, and a test on sums of four distances, 10 differ.

## The default neighbour distance

3.2 Å lies between the eight and the six neighbours of tantalum (2.86 and 3.30 Å), so coordination flickered with temperature.
We weighed four ways, and built the last.

- A multiple of the mean spacing: 1.4 suits fcc and bcc, but cuts the second shell of diamond, and a vacuum spoils it.
- A table of elements is wrong for compounds and for other phases, such as fcc iron.
- Measuring it in step 0 and carrying it would make each step's first task wait for the carried state of the step before. Measuring it in every step
  costs a second pass and a barrier, and the definition would jitter within a time series.
- Measuring a sample of the input while the program loads costs milliseconds. `md` keeps the result in the run's identity, because a run that resumes no longer has its input.

The pair density is blurred by 8%, which joins the two shells of bcc and no others. Reduced units keep 1.5 σ: a vapour often starts as a wide lattice, whose
first shell says nothing about its droplets.

## Clusters

Every component that touched a border used to travel to partition 0. Now partitions merge in a tree of cubes, and a cluster is
counted in the first cube that holds it. Both ends of a link know of it, so a link is closed as soon as its far end appears as a near end, and no partition numbers need travel.
For 19 million atoms of vapour in 4,096 partitions (one run each), the root's last merge and resolution took 136 + 172 ms. Now the longest task takes 23 ms.
All merges together take 0.47 s, against 0.55 s. For 16 million atoms of crystal with vacancies, structures, a 1080p frame and a dump of 49,150 defect atoms, no task of the analysis took over 8 ms.

## Selections and legends

A hidden atom must cast no shade in another partition either. Only its owner can know whether it is shown, so one byte for each border atom
is exchanged, and only in a run that selects. The tests require the very bytes of a frame that was made from the shown atoms alone.

The legend is a strip below the scene, and not an overlay: it hides nothing, and is one more band of the PNG. Pillow's text depends on the build of FreeType, which
would break equal bytes across nodes, so the letters are a committed picture that is scaled with integers.

The default analysis did not get slower. In five pairs of runs on four scenes, the best step was 1 to 13% shorter in 19 of 20 comparisons, and 5% longer in one.
The strip takes 6% of the rows from the tracer, and helpers are now always inlined. We did not measure those two apart.

## Stale kernels

Numba watches only the file that defines a kernel, so a change in a helper or a constant elsewhere left old code in the cache. A digest of the whole package would recompile
everything, for 10 s and more, after any edit. Instead a kernel's name carries a digest of what its code refers to, followed through helpers. That takes 10 ms for 15 kernels, and uses no private part of Numba.

## The distances in full

Centrosymmetry looks as far as the cutoff or 1.6 neighbour distances, and for a script that LAMMPS runs at least twice as far as the gap behind the first shell. Structure looks until it has found 14, up to the longest of 9 Å (3 σ), 1.8 mean spacings and 1.6 neighbour distances.

The default `neighbour_distance` is 1.5 σ in reduced units. In other units it is the gap behind the first shell of neighbours, to three digits, around 256 of the first atoms from all over the system.
That gives 12 neighbours in fcc and hcp, 14 in bcc and 4 in diamond. Of two phases, the one with more atoms decides, unless it is a vapour.
The default is 3.2 Å if there is no such shell, as in a gas or a molecular liquid, or if the gap lies beyond both 9 Å and 1.5 cutoffs, as in a gas that begins as a lattice.
In `si`, `cgs`, `micro` and `nano` units, particles that lie over 100 nm apart without a shell have no default, nor have any of which 200 fit into a cube of that distance. Their steps publish `neighbours_not_measured` in place of coordination and clusters.

For a script that LAMMPS runs, the analysis's *cutoff* is not the pair style's: it is 2.5 σ, 5 Å in `metal` and `real` units, and otherwise about 2.3 mean spacings. A dump has 2.52 σ, 6 Å or 2.4 mean spacings.
A script's first atoms are the largest system up to its first `run`. The gap is measured where that run begins. Steps before it, as of a `minimize`, use the gap of the unrelaxed atoms, and so does a script without a `run`.
The distances then stay the same, however thin the box is: an atom's periodic images count as its neighbours.
