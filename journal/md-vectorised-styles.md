# Kernels of our own for LAMMPS's commonest styles

## The problem

With one task and one hop for each timestep, Tersoff reached 0.72 to 0.80 of the ideal peer at 1,200 atoms a core, MEAM 0.84 to 1.03, and SNAP 1.04.
A Tersoff task spent 2,100 µs in LAMMPS's code and 650 µs around it, and the cores waited for as long again as that. With nothing around the forces at all, the ratio would have been 1.5.

We had taken LAMMPS's `Pair` time for the roofline. It is not the processor's. SNAP with `twojmax` 6 needs about 80,000 vector operations for eight atoms, which is 1.5 µs an atom
on a core with AVX-512, and LAMMPS's scalar code takes 53. The forces are what a lab waits for, so this was the largest loss of all.

## Options

| Design | Verdict |
|---|---|
| Fuse the calls around the forces into two kernels | A profile gave at most 10 to 15% for it. Not built. |
| LAMMPS's `intel` or `kk` styles | The usual builds lack them, and their digits depend on the processor. |
| Lanes over one atom's neighbours, as the pair potentials have | Silicon has four neighbours, and SNAP's largest loop has none. |
| **Lanes over eight atoms of one type, which meet their neighbours in turn** | Each kernel reads like scalar code. The cost is the longest list of the eight. |

All of these kernels compute an atom's whole energy where the atom is owned, so none exchanges anything in the middle, and none repeats work at a border.

## What each kernel gains

These are µs for an atom of a warm crystal, in a domain of 1,200 atoms, on one Zen 5 core. Both columns include filtering the neighbour list. Each is the best of several calls, on a machine that was not idle.

| Style | LAMMPS's code in `md` | Vectorised |
|---|---|---|
| SNAP, tantalum, `twojmax` 6 | 53 | 2.7 |
| SNAP, tungsten and beryllium, `twojmax` 8 | 125 | 8.3 |
| Tersoff, silicon | 1.3 | 0.14 |
| Stillinger-Weber, silicon | 0.95 | 0.14 |
| MEAM, nickel | 7.2, of which 1.4 is at borders | 0.77 |
| MEAM, five elements with a cutoff of 5 Å | 16 | 4.1 |
| ADP, aluminium and copper | 8.7, with its borders twice | 0.90 |
| `eam/alloy`, copper | 1.7, with its borders twice | 0.34 |

Compiled for AVX2 on the same core, Tersoff takes 0.19 µs, nickel's MEAM 1.3, and tantalum's SNAP with its ZBL 6.3.

On 2 × 8 cores at 1,200 atoms a core, in one run each, the first version took Tersoff from 0.75 of the ideal peer to 1.62, and SNAP to 5.7.

SNAP and MEAM have since [changed to moments](snap-by-moments.md).

**SNAP.** Scaling each element of the Wigner matrices makes a row its parent times a linear polynomial, with no square roots. A linear model is a cubic in those elements,
so its slopes are one table of terms, in which equal products from different components merge: 6,300 for `twojmax` 6. The slopes then go back through each neighbour's recursion once,
where differentiating forwards would take three recursions. ZBL got a kernel only so that the usual overlay needs none of LAMMPS's code, and can add up exactly.

**MEAM.** Its pair energy comes from a reference crystal, through some twenty options. Deriving that again would have doubled the code. LAMMPS's energy and force for two atoms alone, less our own embedding,
give the value and the slope at each knot of LAMMPS's table. Screening asks about every two neighbours. With lists in the order of distance, far neighbours are soon screened in all lanes at once,
and the loops end early: nickel fell from 1.27 to 0.77 µs, and five elements from 7.1 to 4.1.

**EAM** by this design needs one hop where `forces/eam.py` needs two, but evaluates each pair twice and holds ghosts on both sides. For copper with a cutoff of 5.5 Å on 2 × 8 cores it took 5.74 s against 6.15, in one run each.
That is too little to give up the half lists, which are faster in large domains, so the key `eam` keeps its kernel.

## Trusting them

LAMMPS still parses the commands, and each run compares the kernels with it on porous samples, to 1e-10. What misses is not used. So a keyword that a kernel does not know costs time, and never an answer.

That check earned its place at once. We had remembered MEAM's `mixture_ref_t` the wrong way round, which no single element shows, and had a wrong sign in one branch of the form `ibar = -5`. Both only made alloys fall back.
Three files that LAMMPS ships fall back for good. Entries for the same pair differ in their last digits there, so LAMMPS's own forces depend on how the atoms are numbered.
A sample cannot reach every branch, so the tests also try each shipped file and each option, on crowded and on sparse atoms.

## Domains that decide no digit

With LAMMPS's code, the order of sums is out of reach. Here it takes two things. An atom's neighbours are listed by shell and then by id, from their anchors, so every domain would list them alike.
And each neighbour's force is rounded to a fixed grid before it is added. That cost Tersoff 5%, and lets an even system's domains follow the cores.

Most real runs have a thermostat, whose sums were added domain by domain. Those runs kept a fixed number, so 19 million EAM atoms under `nvt` would have used 2,048 of 16,384 cores.
One rounding grid cannot serve both an atom at 1 K and the sum of 19 million hot ones, so each term is cut into limbs of 26 bits, which add up exactly in any order.
The virial is harder, because domains share the force on a point, and a rounded product is not linear in that force. So both halves of the exact product go into the limbs.

The plan for an uneven system is part of its snapshot, which must not depend on the cluster. So it keeps its number, and each step cuts the planned boxes into equal volumes if there are cores for them.
A stage that holds atoms in place keeps a fixed number: such an atom can bear any force, so no grid is sure to hold its sums.
