# Neighbour lists in MD

Up to 807a752 `md` had none, for the reasons in the first two sections. [The third](#lists-after-all) says how those were overcome.

## The problem

Every MD code keeps Verlet lists with a skin, and rebuilds them when any atom has moved half the
skin. Three things make that a poor fit here.

- Blocks are write-once and the graph is fixed before the step runs. A task that rebuilds "if
  needed" must output a list on every timestep, which copies 150 to 300 bytes an atom.
- "Has any atom moved too far?" is a sum over all partitions on every timestep: a barrier, in a
  runtime that gains by letting partitions drift apart.
- A fixed rebuild interval avoids both, and silently misses pairs when atoms are fast.

## What was built first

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

## Lists after all

At 1,200 atoms a core the search was a third of an EAM timestep, and was done twice. Each of the three objections had an answer.

| Objection | Answer |
|---|---|
| A list must be copied on every timestep | A task that returns its input now copies nothing ([the runtime's side](timestep-overhead.md)). |
| "Has any atom moved too far?" is a barrier | Ask it of each atom. An atom carries an *anchor*, and lists, ghosts and ownership follow from anchors alone. All copies of an atom are equal, so they renew the anchor in the same timestep without a message. A domain rebuilds when one of its own atoms renews or arrives. |
| A fixed interval misses pairs | There is no interval. An atom that is more than half a skin from its anchor stops the run, and the rule renews well before that. |

Left to themselves, atoms would renew at all times, and every timestep would rebuild. So at a timestep that 2^k divides, an atom renews if its straight path leaves a limit
within the next 2^k timesteps. Nobody chooses an interval: a cold crystal renews at multiples of 16 or 32, a liquid at multiples of 4, and a 10 keV atom as often as it must,
in the few domains that hold it.

Paths bend, so the limit has to shrink with the horizon, or some atom of thousands renews at an odd time. I recorded 385 timesteps of five systems with LAMMPS and replayed
48 rules on them. These are the timesteps between rebuilds for 2,000 to 7,000 atoms, with a skin of 1 Å or 0.42 sigma:

| Limits for horizons of 1, 2, 4, ..., in half skins | The anchor leads by | Hot melt | Liquid | Cu, 1 fs | Liquid Cu, 4 fs | Si, 1 fs |
|---|---|---|---|---|---|---|
| 0.75, 0.68, 0.61, 0.54, 0.47, 0.40 (my first guess) | nothing | 4.0 | 4.5 | 16.7 | 3.8 | 13.2 |
| The same | 10 timesteps | 3.3 | 5.3 | 19.2 | 2.9 | 12.4 |
| 0.8, 0.72, 0.55, 0.35, 0.15, 0 | 4 timesteps | 4.0 | 8.0 | 16.7 | 4.0 | 10.4 |
| **0.8, 0.78, 0.7, 0.5, 0.2, 0** | **4 timesteps** | 5.2 | 8.0 | 16.7 | 4.0 | 16.7 |

I expected an anchor far ahead of its atom to double the lists' life. In a hot liquid it shortened it, because atoms turn round before they get there.
A skin of 0.7 Å made the EAM kernels 12% faster and the whole timestep 1%, and made Tersoff 8% slower, so the skin stays at 0.4 of a solid's spacing.

What the limit leaves, a tenth of the skin, is for one timestep's acceleration. An atom whose last kick was large renews earlier still. This is a new way for a run to stop:
before, only a move of 0.49 cutoffs did. It takes a force of about 1,700 in reduced units at the usual timestep, out of nowhere, and no test met it.
The demo did, at its 60th step: it is hot, and has five times the usual timestep. So the skin is now at least 25 times the move of a thermal atom in one timestep, from the highest temperature
that the run file names. That is 2.3 times the usual skin in the demo, and changes nothing for a Lennard-Jones liquid, or for hydrogen in tungsten at 1,500 K and 1 fs.
Repeating a step with a thicker skin would never stop a run, but a step's graph is fixed before it runs, so every step would carry the tasks of its second try.
The second try that [came later](bugs/hard-collision-stops-md.md) is therefore one task.

Nanoseconds an atom and timestep, in domains of 1,160 atoms on one Zen 5 core: the EAM kernels take 283, where they took 449 with their two searches, on Zen 4; building lists and routes
takes 20, spread over 16 timesteps. The Lennard-Jones kernel takes 95 on its list, and rebuilding 45 to 75, so that lists gain it little.
Filtering EAM's list by the true cutoff would cost about what it saves. Instead each atom's list begins with its near pairs, and a kernel skips any eight that are all beyond the cutoff.
In a domain of copper that took the two kernels from 455 µs to 270. I had expected 12%. Both are the best of 300 calls on one list, which flatters a branch.

## Saving forces

A step needs the forces of its first timestep. Saving them adds 24 bytes an atom, which go through a
checksum, TLS and two disks. Computing them again costs about 200 ns, so 0.2.0 did that.

With one timestep a step, that doubles the work. Pieces now keep their forces. For Lennard-Jones such a step fell from 630 to 389 ns an atom (one core, inline,
so without the disks). With 50 timesteps a step it saves only 2%, for 30% more bytes in a snapshot; one rule for all runs was worth that.
A piece without forces, as the initial one or one of 0.2.0, evaluates them first.
