# The resident timestep: one domain for a node

This is its first version, with one plain stage of LJ or EAM in a periodic box. It later got [every potential](md-terms.md) and [any box and many nodes](md-many-domains.md), and became [the only timestep](md-one-timestep.md).

## The problem

With a domain for each core, half of the cores' time was outside tasks, and each domain held twice the atoms that it owned. Every step carried all atoms through fixed cells, and one core repeated a step whose lists had not held.

## The design

- **A gang without MPI.** The ranks of a node, up to 32, are a *crew*, and share one domain's arrays. Saving and recovery are [the gang's](gangs.md). A piece has the owned atoms in one worker's rows.
- **Holders move their atoms,** as in [the old timestep](md-one-hop.md). So a round takes one hop, in which two domains swap their totals. An atom travels only when it enters another domain's reach. A periodic image is just another held atom.
- **Chunks of 64 atoms,** the border first. A worker takes its own, and then others'. It adds into an array of its own, and the totals read only the blocks that it has stamped.
- **One message for two nodes, in stripes** of one TLS record or more, each on another worker's link. `rank.connect` makes the links, with a key that only this gang knows.
- **No digit depends on the division.** All coordinates lie between two powers of two, so adding a box length is exact, and an image rounds as its atom does. With exact sums, neither the cuts, the skin, nor the times at which lists are made change a bit. So the clock may choose all three, and a recovery need not repeat them.
- **No second try.** Each timestep votes on whether the lists will hold for the next, and the vote travels with the forces. If they have already broken, all cores make new ones and evaluate the same positions again. Sums are exact up to the force that would blow the run up anyway.
- **The division follows the cores.** A rank that shares its core sits the step out and saves an empty piece, and the cuts move. Other gangs lose half of their speed there.

Results and frames were the same bytes inline, on 3 × 2 cores with one node paused and another killed, and when resumed from 2 × 3 on 2 × 2. After 40 timesteps, an alloy's velocities, energies and pressure agree with LAMMPS's to 1e-10.

These coordinates cost a small box three or four bits. The test of Tersoff's negative shift, a crushed crystal with a spacing of 2.6 Å, then missed its limit of 1e-9 with 3.2e-9, and now uses 2.99 Å.
Its box begins near 160 Å here. LAMMPS differs from itself by 2.8e-9 when that box is moved there (1.3e-9 at 80 Å, 5.2e-9 at 320), and by 2e-10 when the input changes by one last digit. So the coordinates explain the miss.

## Against the ideal peer

From `benchmarks.md.grain`. The first two rows are single runs on quiet cores, against LAMMPS's first setting only (`--quick`), which is not its best for LJ.
The others are three runs in turns on a crowded Zen 5, against the best of several settings.

| | LJ, 1,200 | EAM, 1,200 | LJ, 30,000 | EAM, 30,000 |
|---|---|---|---|---|
| 2 × 16, 0.7.0 | 0.76 | 0.63 | 0.75 | 0.73 |
| 2 × 16, resident (2a4c4bf0) | 1.00 | 0.99 | 0.76 | 0.70 |
| 2 × 3, 0.7.0 | 0.45, 0.62, 0.52 | 0.48, 0.57, 0.45 | 0.63, 0.56, 0.55 | 0.82, 0.71, 0.73 |
| 2 × 3, resident (eec08691) | 0.74, 0.75, 0.82 | 0.68, 0.87, 0.78 | 0.74, 0.80, 0.69 | 0.83, 0.81, 0.90 |

Part of the gain is that of [the new kernels](md-pair-kernels.md), which the old timestep has too. The uneven study `front` is 1.6 to 1.7 times as fast as in 0.7.0, on 2 × 3.

A summary counts a rank's waits as simulation. Each piece's block `times` has them, and the benchmark prints them. On 2 × 3 they are a quarter of a step at 1,200 atoms a core, and an eighth at 30,000.
So about 0.6 of the cores' time is work, where the goal is 0.8.

Three later rounds in turn, at af77ed64 on 2 × 16 quiet cores with 1,200 atoms a core. LAMMPS had its best of all settings: INTEL, with a skin of 1.5 for LJ and 0.3 for EAM.
These are the studies on which the design was developed.

| | 0.7.0 | The old timestep now | Resident |
|---|---|---|---|
| LJ | 0.69, 0.75, 0.74 | 0.72, 0.75, 0.71 | 1.15, 1.24, 1.14 |
| EAM | 0.69, 0.66, 0.64 | 0.68, 0.64, 0.63 | 1.04, 0.99, 0.98 |

So the faster pair kernels gain nothing under the old timestep at this grain.

## The roofline, and where the time goes

Core-nanoseconds for an atom and timestep, on 2 × 3 crowded cores, from one run each of bd392b9d. That had the earlier kernels, a fixed skin, and rounds in Python.

| | LJ, 1,200 | EAM, 1,200 | LJ, 30,000 |
|---|---|---|---|
| Pair kernels, with taking chunks | 117 | 315 | 117 |
| Listing pairs, and sorting | 40 | 5 | 41 |
| Moving, placing and adding up | 25 | 30 | 31 |
| Packing, sending and receiving, with waits | 69 | 233 | 20 |
| Waiting for the crew | 33 | 63 | 13 |
| Python, with the timers | 28 | 25 | 15 |
| **Within a step** | **316** | **669** | **242** |
| **The whole run** | **485** | **1,039** | **622** |
| LAMMPS's loop, at other minutes | 370 to 440 | 560 to 690 | 400 to 420 |

The first three rows are the floor with these kernels: about 180 for LJ, and with the new ones 250 for EAM. That is 2.2 to 2.5 times LAMMPS, before any message, copy or frame.

**The largest loss is now outside the timesteps.** At 30,000 atoms a core they run at 1.1 to 1.9 times LAMMPS's speed, and take under half of the run.

- The runs last only two or three seconds. Starting the gang, the first sort, the first unfolding and the last analysis take about 0.5 s of that.
- Between two steps, the ranks stand still for 35 ms at 1,200 atoms a core, of which the analysis's own CPU time is 11. At 30,000 it is 110 and 45. The rest is unfolding, the workers' overhead, saving, and waits between the analysis's many hops.
- Each rank is also a partition of the analysis. `declare_anywhere` routes three times, twice of them for `msd`, which makes a third of its tasks.

## Each lead by itself

Core-nanoseconds within the last step, on 2 × 3 at 1,200 atoms a core, in turns. Equal runs differ by 15%, so compare only within a row.

| Lead | LJ with | LJ without | EAM with | EAM without | Verdict |
|---|---|---|---|---|---|
| A domain for the node, not for each core | 453, 414 | 524, 587 | 587, 504 | 836, 818 | 1.3 and 1.5 times, with only three cores |
| Stripes, not one worker's message | 453, 414 | 588, 453 | 587, 504 | 716, 636 | 1.2 times |
| Taking others' chunks | 453, 414 | 389, 392 | 587, 504 | 721, 594 | EAM gains a fifth, and LJ may lose a tenth |
| Sending before the interior | 453, 414 | 434, 392 | 587, 504 | 597, 722 | Nothing for LJ on loopback. It is there for real networks, where it is not measured. |
| A round as one compiled call (eec08691), not in Python (142c14d8) | 383, 401, 352 | 397, 377, 355 | 522, 532, 511 | 524, 579, 589 | Nothing, and 8% |
| A cut that gives each worker some border | 383, 401, 352 | 423, 393, 409 | 522, 532, 511 | 607, 679, 533 | 7% and 15% |

- **The skin.** With 0.5, 1, 1.5 and 2 Å, LJ took 409, 298, 316 and 365, and EAM 609, 702, 713 and 829. No rule suits both, so `tuning` follows the measured share of the lists.
- **Cutting again** gained nothing on `front` (615, 601, 558 against 603, 650, 485), whose first cut is already good. No drifting study was timed.
- **Cutting across x,** as the cells are numbered, shortened the first step of 950,000 atoms from 1.05 s to 0.78 s.
- **A shared key** in place of a certificate spares each start the 85 ms in which one rank made it.
- **Cluster pairs** [lost in double precision](md-pair-kernels.md).

## Wrong guesses

- That Python is what a timestep must be rid of. With four atoms, one took 12 µs in Python, against 350 at the lab's grain, and 44 µs with a second node. So three calls still come from Python: the integrator, `_place` and the round. The integrator and EAM's embedding still allocate their results. In return, the integrators are called as they are.
- That a node should send one message from one core. Encrypting and sending it takes as long as the interior.
- That 16 cores would share one domain as well as three do. At 30,000 atoms a core, the simulation alone takes 0.8 of LAMMPS's time for EAM on 2 × 3, and 1.2 on 2 × 16. With 470,000 atoms in one domain, two workers took 320 to 390 core-ns in later steps, and eight took 430 to 500, of which up to 60 were waits. The cause is not known. Suspects are the first step, the bandwidth of memory, faults on pages that 16 processes map, and `order_columns`, in which each worker reads all keys.
- That all bytes were the same once the atoms were. `msd` and the first velocities were sums in the order of the pieces. Both are exact now.

Numba cannot type `:=` in a loop's condition. An `inlined` function that returns an array corrupts the heap, since it counts no references.

## The blocks of the engine of tasks

While `md` was made of tasks, its neighbour lists were blocks, and the rule for sizing was five snapshots' worth of other blocks, or about 1.2 KB an atom in all. These were the peaks of all blocks on one of two nodes, in snapshots. They have not been measured since the lists became the ranks' own arrays.

| Run | Atoms on the node | Peak |
|---|---|---|
| Lennard-Jones at 2.5 σ, one timestep a step | 500,000 | 5.7 |
| The same or EAM, ten timesteps a step | 500,000 | 9.2 |
| Tersoff, ten timesteps a step | 150,000 | 7.7 |
| Lennard-Jones at 4.1 σ | 150,000 | 16.8 |
| Lennard-Jones at 2.5 σ, held at the lag limit by 4K frames and a g(r) to 6.5 σ | 150,000 | 14.5 |
