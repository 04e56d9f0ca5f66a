# Measuring crystals, defects and surfaces

## The problem

Papers show templates, grains, strain, vacancies, partial g(r), surfaces and dislocations. To get
them, a researcher had to dump all atoms for OVITO on one machine. The goal was OVITO's answer for
the whole system (counts exactly, lengths and areas to 2%), at its speed on each core.

## The design

- **OVITO 3.18** (MIT, 540 MB with Qt) does templates, surfaces and dislocations. It imports without
  a display in 0.3 s. `.ci/run` installs the system libraries that its Qt links to.
- **Tiles, not partitions.** A dislocation line near a cut depends on the cut. So the system alone
  decides on tiles, and partitions share them out. They also have fewer ghosts than small partitions.
- **Grains** are connected components under a misorientation, which is OVITO's minimum spanning tree
  without orphan adoption or stacking faults. Its default clustering is global, and was not tried.
- **The solid's volume** comes from Gauss's theorem on each tile's clipped surface, since OVITO's
  Delaunay tessellation gives Python its cells only one at a time. For porous silica, area and
  volume equalled OVITO's to 1e-10.
- **Lines** overlap between tiles, and the later tile's double is dropped. An exact cut would count
  a line along a face twice or never.
- **Strain and vacancies** use a carried snapshot with its box. The origins of `msd` have no box.
  A site keeps its first id and its atom's present one, so that a script may renumber them.

## Dislocations cannot be had to 2% with cuts

Four clean loops agreed to 1% in any tiles, and we took that for proof. Real MD did not agree. These
are total lengths in Å for 108,000 copper atoms at 300 K:

| Snapshot | OVITO | The same atoms, shuffled or shifted | 2 tiles, ghosts of 7 spacings | Without overlap | Ghosts of 11 |
|---|---|---|---|---|---|
| Polycrystal, unsheared | 1186 | 1582, 1487, 1367 | 915 | 898 | 1025 |
| Shear 0.10 | 1545 | 1611, 1583, 1573 | 1666 | 1637 | 1629 |
| Shear 0.15 | 2704 | 2856, 2694, 2669 | 2994 | 2959 | 2710 |

| Crystal with a void, under rising compression | OVITO | Shuffled | 2 tiles, ghosts of 10 | 8 tiles |
|---|---|---|---|---|
| First loops | 74.2 | 76.9 | 75.6 | 76.6 |
| | 507 | 506 | 530 | 500 |
| | 1886 | 1912 | 1886 | 1818 |
| A tangle | 3567 | 3274 | 3296 | 3330 |

The extraction depends on the order of the atoms, so "OVITO's length" is no single number. Deeper
ghosts came closer in all three cases. We chose ghosts of 10 spacings, tiles of 200,000 atoms instead
of 75,000, and no cut up to 250,000 atoms, where the answer is exactly OVITO's in the order of ids.
That costs parallelism. With 862,000 atoms we get 21,415 Å against 21,278 Å, but that system is eight
copies of one, and a single case.

## What else was wrong

- **Grains used the nearest neighbours.** A template has its own, which differ for 3% to 43% of the
  atoms of a noisy polycrystal. `PTMNeighborFinder.find_all` gives them.
- **Normalising the quaternions** seemed harmless, and made one grain of 27 four atoms smaller than
  OVITO's. Without it, all sizes were equal in four snapshots. No synthetic test had shown this.
- **Strain's last digits depended on the partitions,** since the tiles' offset was a share of a tile
  and so decided which image of an atom was used. It is now a share of the box.
- **Flips were undone against the reference,** which holds only up to a shear of 0.5. The test passed
  because its perfect crystal maps onto itself. The last unflipped box is now carried.
- **Frames differed in up to 645 pixels.** Sticks are composited by their centres, so a partition
  must see its neighbours' lines as it sees their bonds.
- **OVITO's tolerances are absolute.** At a spacing of 2e-4 it found 252 of 6,032 fcc atoms, without
  an error. Such lengths are scaled by a power of two.
- **Importing OVITO sets the process's locale,** after which a factory was refused as differing from
  a fresh import. It is put back.
- **A script's box can change without its atoms.** Added vacuum gave 200 vacancies in 500 atoms. A
  silent new reference would hide earlier damage, so the rehearsal refuses a reference before it.
  It also refuses a script without timesteps, each of whose steps would be its own reference.

## Speed

CPU seconds on one core of a busy machine, ours/OVITO's in turn, by `benchmarks.render.materials`:

| | 108,000 atoms | 862,000 atoms |
|---|---|---|
| Templates | 3.61/2.83, 3.77/2.67, 3.88/2.76 | 30.8/27.0, 32.7/27.3, 34.2/29.4 |
| Grains | 4.54/3.65, 4.48/3.49, 4.49/3.61 | 38.9/41.2, 35.4/36.5, 34.0/39.9 |
| Dislocations | 5.30/5.14, 4.29/5.20, 5.23/6.01 | 89.4/56.5, 91.3/41.5, 86.9/55.6 |
| Surface, of a full box | 1.10/7.40, 1.14/7.24, 1.04/5.39 | 9.6/64.9, 9.4/77.0, 10.2/66.3 |
| Strain | 0.25/0.16, 0.22/0.16, 0.27/0.20 | 4.10/6.50, 3.29/7.54, 2.66/6.73 |
| Vacancies | 0.17/0.21, 0.17/0.22, 0.18/0.23 | 2.56/3.36, 2.17/2.82, 2.51/2.73 |
| Partial g(r) | 0.06/0.85, 0.04/1.42, 0.08/1.75 | 0.43/30.1, 0.36/34.3, 0.60/31.2 |

Ghosts explain the loss for templates and lines. The goal of 0.8 of the cores in tasks is out of
reach with few atoms a core: 19 million atoms make about 160 tiles, or 95 for lines. No such run was made.
