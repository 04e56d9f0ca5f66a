# MD without neighbour lists

## The problem

Every MD code keeps Verlet lists with a skin, and rebuilds them when any atom has moved half the
skin. Three things make that a poor fit here.

- Blocks are write-once and the graph is fixed before the step runs. A task that rebuilds "if
  needed" must output a list on every timestep, which copies 150 to 300 bytes an atom.
- "Has any atom moved too far?" is a sum over all partitions on every timestep: a barrier, in a
  runtime that gains by letting partitions drift apart.
- A fixed rebuild interval avoids both, and silently misses pairs when atoms are fast.

## What was built

Each timestep sorts a partition's atoms into columns one cutoff wide, finely binned along z. An
atom's candidates are then five contiguous runs, read eight at a time with plain vector loads and
stores. Atoms migrate on every timestep, in the same message as the ghosts. There is no state but
the atoms, no skin, and nothing to tune; a slab of a dense partition needs only its points.

Lists were ruled out by the reasoning above and never built, so LAMMPS is the only measured
alternative. Times are ns per atom for 19,683 atoms with their ghosts, on one Zen 4 core:

| Version | Liquid (0.84) | Gas (0.05) |
|---|---|---|
| Runs found per atom, inside the force loop (525786f) | 233 | 125 |
| Runs found for eight atoms at once, in a pass before it (beabad2) | 197 | 86 |
| The force loop alone | 150 | 40 |
| The force loop alone, with runs rounded to aligned addresses (a timing trial; wrong pairs) | 123 | 36 |

My estimate beforehand was 80 ns for the liquid. It was off by more than two: an atom meets 16
chunks, not 14, each costs about 25 cycles, not 12, and every mispredicted loop exit exposed the
whole chain from a coordinate to a division. Aligned runs would need about a quarter more chunks,
which cancels their gain.

EAM first walked a pair list in scalar code: 474 ns for forces and 174 for densities, which left the
whole timestep only level with LAMMPS's OPT package. The same splines in lanes, with single loads in
place of gathers, take 282 and 167.

No kernel uses fast-math, and fused multiply-adds are written out, so a task gives the same digits on
whichever processor it lands.

## Saving forces

A step needs the forces of its first timestep. Saving them adds 24 bytes an atom, which go through a
checksum, TLS and two disks. Computing them again costs about 200 ns, so 0.2.0 did that.

With one timestep a step, that doubles the work. Pieces now keep their forces. For Lennard-Jones such a step fell from 630 to 389 ns an atom (one core, inline,
so without the disks). With 50 timesteps a step it saves only 2%, for 30% more bytes in a snapshot; one rule for all runs was worth that.
A piece without forces, as the initial one or one of 0.2.0, evaluates them first.
