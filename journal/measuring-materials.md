# Measuring crystals, defects and surfaces

**State: a draft. No result has been checked, and nothing has been timed.** The tests in
`tests/apps/analysis/materials` compare with OVITO on the whole system. Their only run of this code
was cut off after 90 s on two busy cores, without a verdict.

## The problem

Papers show templates, grains, strain, vacancies, partial g(r), surfaces and dislocations. To get
them, a researcher had to dump all atoms for OVITO on one machine.

## The design

- **OVITO 3.18** (MIT, 540 MB with Qt) does templates, surfaces and dislocations. It imports without
  a display in 0.5 s, and ships fallbacks for the system libraries that Qt links to.
- **Tiles, not partitions.** A dislocation line near a cut may depend on the cut. So the system
  alone decides on tiles, and partitions share them out. They also have fewer ghosts than small
  partitions would. The tiles' sizes and the ghosts' depths in `survey.py` are guesses.
- **Grains** are connected components under a misorientation, which should equal OVITO's minimum
  spanning tree without orphan adoption or stacking faults. Its default clustering is global.
- **The solid's volume** comes from Gauss's theorem on each tile's clipped surface, since OVITO's
  Delaunay tessellation gives Python its cells only one at a time.
- **Lines** overlap between tiles, and the later tile's double is dropped. An exact cut would count
  a line along a face twice or never.
- **Strain and vacancies** use a carried snapshot with its box. The origins of `msd` have no box.

## Known gaps

- A script that renumbers its atoms gets a wrong strain: apply `lammps/renumbering.py` to the reference.
- A script's step without a box drops the reference: nothing calls `reference.keep` yet.
- `strain`, `vacancies` and `reference` are not in `steered._SINCE_THE_START`.
- `render` of one snapshot would show zero strain, and must refuse instead.
- Not tried: lint, types, md, scripts, confined workers, and whether `OVITO_THREAD_COUNT=1` holds
  while OVITO computes.
- Not written: the manual, the changelog, and the two worked studies.
