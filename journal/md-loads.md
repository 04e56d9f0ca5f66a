# Loads: when an atom's sums are exact

## The problem

Terms are [rounded to a grid](md-terms.md), which grew coarser only when a net force was too large. In a cold, dense crystal, or with energies in kelvins, large terms cancel. Partial sums then rounded, and the bytes followed the cores.
And where held atoms overlapped, the virial outgrew its first limb.

## The design

Each term also adds to its atoms' *loads*, in the column that vectors of four leave free. Loads are never negative, so all divisions agree on whether one passes its limit. If one does, the same positions are evaluated on a coarser grid.
Tallies count energies and virials too, and EAM's densities. A style's exchanged sums have loads of their own. Far from the usual grid, the virial is added up in another unit.

Nanoseconds of forces for an atom, from `benchmarks.md.kernels`, in turns on a busy core:

| Option | LJ | EAM | Stillinger-Weber |
|---|---|---|---|
| No loads | 62, 60, 62, 63, 61 | 129, 129, 137, 135, 130 | 72, 71 |
| A load for every term | 71, 71 | 135, 137 | 73, 73 (kept) |
| Only for strong pairs, found by a running maximum | 65, 65, 64 | 135, 137, 132 | |
| **The same, found by a sum of squares** (kept; the best three of six) | 65, 66, 69 | 137, 142, 149 | |

I had guessed 2% for the second row. So outside tallies, LJ and EAM count only pairs beyond an eighth of the largest term.
The last row has fewer instructions than the third, but other load spoiled its timing: its worst runs took 111 and 214, and those without loads 59 to 92 and 134 to 198. `tersoff/mod` by LAMMPS's code took 1,468, 1,447 and 1,432, against 1,434, 1,452 and 1,442.

Not built:

- Checking each worker's partial sums. They depend on the division, and so would the grid.
- Sums in 64-bit integers, which may wrap freely. Every reader of forces would change, and AVX2 cannot convert to them.

Seven ordinary runs kept their bytes: LJ at two temperatures, EAM and Tersoff under a barostat, a pair function, a class and `yukawa`.

## What rested on physics

Five claims had no check. Each was then tried, and each failed.

| Claim | Trial | Now |
|---|---|---|
| The minimizer's sums stay under 1e14. | 1,500 LJ atoms at random places, which is a usual start. The sums are of squared forces, and the bytes followed the cores. | Twelve more limbs hold 1e108. Only large terms pay for them. |
| Fewer than nine uncounted pairs push an atom one way. | An EAM table with 120 eV/Å at all distances up to 10 Å, and a short timestep. The bytes followed the cores. | EAM allows for 128 such pairs. LJ keeps eight, since its force is steep. |
| Where the grid spans the force that would blow a plain stage up, terms do not add up to four times that. Nobody reads loads between tallies then, since that would cost a hop. | The same table with 400 eV/Å and 2 fs. The bytes follow the cores. With 60 eV/Å they do not. | Loads travel in every round, and the move reads them. An overload stops the run like any blow-up, at the same atom and timestep on any cores. |
| EAM's densities are not huge with both signs. Only their total is checked. | A table that falls by 1,000 for each Å, through zero. The bytes followed the cores. | A table with more than slightly negative densities gets a round that adds those up, as a load. None of LAMMPS's tables needs it. |
| No sum has more than a hundred million terms. | A million copies of the sum of a million terms. The limbs rounded. | Each worker carries its limbs over first, so that its sum counts as one term. |

Sending the loads makes a plain stage's messages a third longer, which was not measured on a real network. Two ways around that were not built. The spare bits of three exponents could hold a load, but not beside a force that is not finite. A vote could ask for the loads a round later, but the timestep would have to be taken back.

Other sums could pass 1e14 too. A saved piece adds its atoms in the order of their ids, so it only rounded. But the sums at a script's pauses, of groups and of the first velocities follow the workers, and now have the higher limbs.
A thermostat's sums are taken in every timestep, where three times the limbs would cost every run. With masses and a temperature of 1e13, the bytes followed the cores. A step that ends with so much kinetic energy under a thermostat or barostat is now refused.
