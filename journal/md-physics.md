# Pressure, surfaces and groups in `md`

## The problem

`md` had a periodic box of one size, and treated all atoms alike. A solidification, a tensile test or an impact needed
LAMMPS, and so one node. The new physics had to give LAMMPS's numbers, so that a script can be handed to `md`, and it had to
fit a timestep of one task and one hop, in which every domain moves its own copies of its ghosts.

## A box that changes

| Option | What it costs |
|---|---|
| Real coordinates, with the charts scaled on every timestep | Ownership would follow from rounded products. All domains must agree on it to the last bit, without a message, and the anchors would move on every timestep. Not built. |
| The coordinates of the first box for the whole run | The lists must reach the cutoff divided by the smallest scale along every axis. A bar stretched by 30% that has thinned by 12% would list 1.5 times the pairs, and every reader of a piece would have to scale it. Not built. |
| **The coordinates of the box at the step's start** | One pass over the points in each timestep, and one over the positions at the step's end. Pieces hold real positions. |

The links of a step are fixed when it is declared, but a barostat's course is not known then. A fixed allowance would
cost every run pairs that it never needs. Instead the lists keep their reach in the step's frame, and a box that shrinks
uses up their skin, so lists are rebuilt more often. That covers about 10%. On top of it, a step allows twice the change of
the step before, and a stage's first step allows 25%. Beyond that the run stops with advice. A gas of density 0.2 that
loses 27% of its length within one step runs through.

Plans of domains stay in the first box, and are scaled to each step's. A plan's excerpt lists only the boxes that can
matter at the reach for which it was cut, so a run whose box changes cuts its excerpts for twice the reach, and falls back to
regular domains when even that is too little.

## Nosé-Hoover with one sum

LAMMPS scales the velocities up to four times between two drifts, and sums the kinetic energy again after most of those.
Each scaling multiplies whole groups by a factor for each axis, so the later sums follow from the first. One task adds up
the forces and measures, one sum goes round, and every domain then integrates its own copy of the chains and applies one
product. A task for the chains would have saved that repeated arithmetic, and put another task into every timestep's
critical path.

The virial tensor is the sum of r ⊗ f over a domain's points, so no potential needed a change. Its trace agrees with the
pressure that 17 pair styles report themselves to 3e-15. The price is that its last digits depend on the domains, so plain runs
do not compute it.

`dt/reset` needs a minimum over velocities that the thermostat has already scaled, which would be a second sum. The first
sum brings along the limiting atom of each thermostat's group instead, and the rule is applied to those again after the
scaling. It differs from LAMMPS only if the scaling changes which atom of a group is the limit.

## Open boundaries

Cells that follow the atoms' extent, as LAMMPS's shrink-wrapping does, would let one sputtered atom push all others into a
single partition. So the cells stay, and the outermost reach to 10¹⁵. For the kernels the box is still periodic, with that
length, and none of them changed. Only the volume follows LAMMPS's rule.

## Groups

An atom's row has one more column, with a bit for each group. A stage has a table with a row for each combination of the
groups that it acts on, so the kernel has no rule in it. Plain stages keep their own kernel, which also keeps the digits of
earlier runs. On a busy machine, four runs of each gave 901 to 1,088 ns for an atom and timestep of EAM before the column and
936 to 1,037 with it. Lennard-Jones gave 421 to 662, and 492 to 581. A cost of a few percent would not show in that.

## Adding a stage

A run's identity had to stay equal on a resume. Leaving the stages out of it would have let a run go on with another
past. A check inside the program would have failed the run after it was admitted. So an entry named "... from step N" binds
only once step N is saved, which any program can use.

## Minimizing

LAMMPS's conjugate gradients need the last forces and the search's starting point for each atom, which is six more columns
in every message of every run. FIRE needs only the velocities, and the sum that a thermostat needs too. It reaches the same
minimum by another path.

## What went wrong

- Five of the first 22 comparisons with LAMMPS failed, and which ones depended on their order. Four were not physics: the worker
  had kept a loop's unpickled call, with the task of the program that the process had loaded before.
- The fifth was `npt` on one group with `nve` on another. LAMMPS runs one fix after the other, so its barostat sees the
  second group half a kick away from the first, and the result depends on the order of the fixes. The difference was 5e-6 after
  three timesteps. `md` does not copy that.
