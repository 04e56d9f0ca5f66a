# Many-body potentials, and LAMMPS's pair styles as tasks

The reverse halo and the chunks of this entry have since been replaced: see [one hop a timestep](md-one-hop.md). The way to call LAMMPS still holds.

## The problem

The lab's job is a machine-learned potential with a snapshot on every timestep, on 16,384 cores. `md` had only pair potentials and EAM, and the `lammps` program
stayed on one node. Writing SNAP, MEAM and the rest again was never an option: users trust LAMMPS's code and have its files.

## One cutoff of ghosts, and a reverse halo

A pair potential computes a border pair on both sides and needs no answer back. For a many-body potential that would take ghosts two cutoffs deep, whose energies
are computed too: 3.5 times the work for SNAP at 2,000 atoms a partition, in a trial outside Lockstep. So each atom's energy is computed once, and the forces on
ghosts go home. That is a second hop in each timestep.

Atoms migrate in the same message as the ghosts, so a ghost's sender is not always its owner. A separate round for migration would be a third hop. Instead the sender
labels each ghost with its owner, and the owner matches returned rows by id in a hash table, for about 10 ns an atom.

The same property makes any subset of a partition's atoms a task of its own. Such *chunks* carry their ghosts, so they ship.

## Calling LAMMPS

LAMMPS's C interface forgets given ghosts when it builds a list, so a small C++ adapter replaces its `Comm` class. It is compiled on first use against the user's LAMMPS,
which keeps GPL code out of the package and survives changes of layout. One instance is made while the program loads, and workers inherit it by forking.

MEAM, ADP and EAM exchange densities in the middle of `compute`. The first version (32f50b7) replays: run up to the exchange, add up the partial sums, and run again from the start
with the answers. It is general, but it computes every density and screening factor twice and sends 30 columns there and back.

The second (5019de0) lists all of an owned atom's pairs, so its density is whole without an exchange, and gives ghosts an embedding of zero. The pair terms on the border are then
counted on both sides, and a second pass over half the border pairs, with no embedding at all, takes one side's away. This needs lists that LAMMPS cannot build, so it is lent ours,
which are also found faster. Replay remains for `meam/spline`, `eim` and the like.

Microseconds an atom and timestep, inline on one core of a busy machine, with 1,100 atoms a partition (Tersoff: 2,700). Plain LAMMPS ran in turn with each.

| | Replay, LAMMPS's lists | Plain LAMMPS | One round, our lists | Plain LAMMPS |
|---|---|---|---|---|
| MEAM | 17.7 | 9.2 | 11.9 | 9.8 |
| ADP | 12.4 | 4.0 | 7.1 | 3.8 |
| Tersoff, which gains only the lists | 2.8 | 2.0 | 2.5 | 1.8 |

Bins of one cutoff in LAMMPS's own builder gained at most 10%, within the noise. Styles that list their ghosts' neighbours (REBO, AIREBO) keep LAMMPS's builder. Chunks ten times
as large took AIREBO from 4.1 to 3.1 times plain LAMMPS. Keeping lists across timesteps would help all cheap styles, and was not tried: see [the reasons](md-neighbour-lists.md).

## What went wrong

- A style can be wrong in silence, so every run first splits two porous samples and compares them with whole LAMMPS. That finds MEAM without its wider halo, tail corrections,
  and `extep`, which looks two cutoffs far. Of 35 further combinations of style and file, 33 passed at 1e-10; the others were `extep`, and `agni` with a difference of 7e-7.
- An ML-IAP test failed once and then passed eight times. LAMMPS 22 Jul 2025 cuts a table to the current number of atoms whenever the number of neighbours sets a record, and
  overruns it later. A rank's atoms hardly vary, but chunks do. A scripted order of calls crashed every time, and `room.py` now makes the records first.
- POD crashes if its very first call has no neighbours, which my probe for exchanges was. Styles that exchange nothing are no longer probed.
- conda's `include` folder has HDF4's `atom.h`, which hid LAMMPS's.

## How many partitions

My first rule gave a partition 0.1 s of work, so that 19 million atoms had one for each of 16,384 cores. But a partition costs 12 ms a step by itself, and 25 ms when all cores are busy: two
unfoldings and a dozen small tasks, all on cold caches. (Unfolding takes 0.65 ms in a loop, and 5 to 6 ms in place.) A chunk costs a few tenths of a millisecond. So partitions only have to
fill the nodes, and chunks the cores. The lab's job gets about 5,000 partitions with SNAP for tantalum, and would get 60,000 with a potential of 2.6 ms an atom.

Seconds on 2 x 16 cores with 4K frames, in three alternating runs:

| Job | Partitions | Seconds |
|---|---|---|
| Four clusters, 200,000 atoms, 14 steps | 64 | 18.3, 17.3, 16.0 |
| | 30 | 17.7, 15.6, 14.3 |
| A crystal, 54,000 atoms, 30 steps | 36 | 13.1, 11.7, 10.7 |
| | 16 | 13.1, 11.2, 10.8 |
| | 8 | 12.4, 11.1, 10.1 |

Costs come from a table of styles, and for SNAP from `twojmax`. Timing a sample would be more exact, but the grid decides the digits and must be the same on every machine.

## What the cores can give

The machine's 32 vCPUs slow each other: with all of them busy, LAMMPS's own ranks need 1.4 to 1.55 times as long for a SNAP atom as one alone. Measured against one idle core, LAMMPS under MPI reaches
0.54 without any analysis. So the fair divisor is its time in forces under MPI. At cfe3804, one run each, on 2 x 16 cores:

| Job | Seconds a step | LAMMPS under MPI, forces only | In tasks | True, against an idle core | True, against busy cores |
|---|---|---|---|---|---|
| A crystal, 250,000 atoms | 1.34 | 1.42 | 0.94 | 0.60 | 0.93 |
| Four clusters, 250,000 atoms | 1.31 | 1.38, balanced | 0.92 | 0.58 | 0.84 |
| A crystal, 54,000 atoms | 0.37 | 0.31 | 0.81 | 0.51 | 0.73 |

The true figures leave out the first and last four steps. The small crystal loses 12% to idle cores at the end of each step, when all partitions finish at once and pass through the agent in turn.
