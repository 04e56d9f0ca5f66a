# Making the resident timestep the only one

## The problem

[The resident timestep](md-resident.md) had one plain stage. Thermostats, barostats, stages, minimising and translated scripts still needed the old one.
All of them had to give the same bytes on any cluster, although the clock now chooses who has which atom.

## Pieces are cells again

The first design saved each worker's own atoms. That needed three routings in every analysis, sorted exports and a migration, and a snapshot's bytes depended on the cluster.
Now the atoms stay in their domains, and only the saved copies go to their cells, inside the ranks. Nothing that reads a snapshot changed, and stopped runs go on as they are.
With everything else that saving does, it costs about 0.4 µs an atom and step: 1% of LJ's step of 400 timesteps, and 7% of one of 16.

## A box that changes

Atoms stay in the step's first box, and only their points are stretched: the wrapped position is scaled and rounded, and whole rounded lengths are added. So an image still differs exactly.
After such a step the domains are filled anew, by the code that a recovery uses. That costs one renewal a step, and leaves no second path that could differ.

The virial is the exact sum of points times each worker's own parts of the forces. It needs nothing from the kernels. The old one rounded positions first, which would have made it depend on the image.

## Forces that are too large

Keeping the last timestep's atoms for a roll-back would cost a copy in every timestep. Instead, a timestep that has a sum over all atoms counts the large forces in it, and is evaluated again on a grid 64 times as coarse.
Any other timestep has a grid that holds every force short of a blow-up. A stage whose `dt` allows no such grid takes the sum in every timestep.

At first the wide grid served everywhere. Two scripts then missed LAMMPS's pressure and stresses by more than their tests allow. With the check there, the finest grid is free, so all tallies use it.
That is why `timesteps_per_step` still changes the last digits.

## Speed

From `benchmarks.md.phases`, in core-nanoseconds for an atom and timestep, on crowded cores. Single runs differ by a third, so the forces are given for scale.

| Change | Case | Before | After |
|---|---|---|---|
| Chains, barostat and the sum over workers compiled (501877ac) | `npt`, 1,200 atoms a core, 2 × 2 | moving 169 and sums 155, beside forces of 620 | 33 and 83, beside 371 |
| Points written while the atom moves | LJ, 32,000 atoms, one core | 0.21 of the pair kernel's time | 0.16, and no gain at 1,400 atoms |
| Stretching by whole vectors | the same with a barostat | 0.057 of it | 0.019 |
| Kinetic sums in batches of vectors | the same | 0.19 of it | 0.17, so not kept: the pass waits for memory |

With 108 atoms inline, a timestep takes 61 µs where 0.7.0 took 230, and under `npt` 169 where it took 950.

**Small systems got slower at first.** On 4 × 8 cores, 2,048 LJ atoms had eight partitions, and so four domains that were mostly border. Steps of 1 and of 100 timesteps took 2.0 and 1.3 times as long as in 0.7.0.
A system now gets a second partition only with work for a dozen cores. On four cores, two runs each, they take 0.74 and 0.72 times as long. Six runs of 1,372 atoms at once took 18.6 s against 23.3.
A step of one timestep of 256 atoms is still slower, with 12 to 15 ms against 8.

## Against tuned LAMMPS

[The manual's table](../docs/reference/performance.md#real-md-against-lammps) is of 86d52f22 and 0.7.0, three runs in turn on 2 × 16 cores. 95946eba changed the force kernels afterwards, and is not in it.

| Share of the cores' time | LJ | EAM | `npt` | SW | Tersoff | MEAM | SNAP | `film` | `bursts` |
|---|---|---|---|---|---|---|---|---|---|
| In tasks, at 1,200 atoms a core | 0.65 | 0.58 | 0.64 | 0.61 | 0.65 | 0.73 | 0.33 | 0.57 | 0.69 |
| The same in 0.7.0 | 0.53 | 0.44 | 0.52 | 0.51 | 0.56 | 0.61 | 0.48 | 0.48 | 0.50 |
| Waits among ranks | 0.28 | 0.25 | 0.26 | 0.25 | 0.25 | 0.14 | 0.20 | 0.28 | 0.26 |
| In tasks, at 30,000 | 0.65 | 0.58 | 0.55 | 0.47 | 0.47 | | | | |
| The same in 0.7.0 | 0.78 | 0.66 | 0.66 | 0.68 | 0.60 | | | | |
| Waits among ranks | 0.20 | 0.19 | 0.23 | 0.13 | 0.13 | | | | |

Those waits are the largest loss, and the first thing to work on. Under the first five potentials, the gain over 0.7.0 is 1.5 to 1.9 times at 1,200 atoms a core, but only 1.07 to 1.33 at 30,000.
SNAP lost a tenth. Its steps have one timestep, like the small case above that got slower.

LAMMPS's setting came from one run of each skin and then of each build, so noise may have chosen a slower one. The host was contended during LJ, EAM and `npt` at 1,200.
MEAM at 30,000 did not finish in the time allowed, and SNAP at 30,000 was not run.

## A crew of 16

EAM's forces at 30,000 atoms a core took 418 on 2 × 3, and 688 and 782 on 2 × 16. But they took 802 on 8 × 4, and moving, which shares nothing, rose from 21 to about 60 on both.
So the loss comes with filling the machine, and not with the size of a crew. Page faults were under 1% of the samples. That host was contended, so these are hints. Shared cores and the bandwidth of memory remain the suspects.

## What went wrong

- Terms were cached with their rounders bound, so a coarser grid never reached the kernels. No test noticed, since the grids differ only in the last digits.
- A move stopped at its first runaway atom. Holders then disagreed, and the atom that was named depended on the cuts. A runaway now stays where it is, and the lowest id is named.
- One force that is not finite makes a thermostat's sums NaN, and so all velocities. It is now blamed before the move.
- The second crew of a large node may have no partition, and so no piece to read the box from.

## Leads

1. An atom's row has 120 bytes, and moving and measuring each pass over it. Separate arrays for positions and velocities would halve that traffic.
2. Sorting takes a sixth of LJ's timestep at 1,200 atoms a core, in many short calls from Python.
3. The sums of `npt` take a hop of their own. Only the border's atoms need it: the others' sums could travel with the forces.
4. Saving copies each atom four times. The last kernel could write the blocks.
5. In a run of two seconds, the launch takes 85 ms, the first step 90 more than the others, and the first analysis twice as long as later ones.
