# Scenes that show changing costs

The benchmarks and the demo need systems whose cost really changes, within a minute of 32 cores. Figures for one core are thread time on a busy machine.

## The demo

The Lennard-Jones demo had flat costs, and its cores were in tasks for 0.29 of the time. We expected droplets to be costly, because they have more pairs.

| Potential | Vapour to droplets, µs an atom and timestep | |
|---|---|---|
| Lennard-Jones, cutoff 6 | 0.30 to 0.40 | The SIMD kernel is so quick that sorting and halos decide the cost. |
| Stillinger-Weber, as silicon or as water | 0.3 to 0.8 | These liquids have four or five neighbours, and grow gels. |
| The same with a cutoff of 2.4 and weak angles | 0.75 to 5 | Chosen. It packs closely, and its triplets grow with the square of the neighbours. |

A timestep of 0.04 blew up in the hot vapour. At 0.025 the full demo later stopped in step 60, when one hard collision threw an atom out of the new lists' skin; no test runs it that far.
The hot stages now take 0.0125.

Physics alone changes the frames' cost when it changes the simulation's, so the camera moves. Our first guess, that any close view costs more, was wrong:
at 1080p the analysis stayed between 1.6 and 2.4 core-seconds, because the work for each atom outweighed that for each pixel. It takes 4K, a long
`occlusion_distance`, and a flat first view in which atoms hide each other.

The first version had 204,800 atoms and 2,400 timesteps, and reached 0.69 on 32 cores: 15% of the time went to waits and 13% to the runtime. With 96 partitions for 54 and costlier frames,
waits fell to 7%, but the runtime took 17%. So the demo now has more atoms, half the timesteps, and 64 partitions. It reaches 0.77, and waits for halos are its largest loss, at 7%.

The camera first flew in while the droplets were at their costliest, so the two costs overlapped for a third of the run. It now flies in as they boil.
On 16 cores a step's simulation goes from 4.3 to 20 core-seconds and back to 7, its analysis from 3.7 to 10, and the simulation uses between 12 cores and 5.

## The drift

Clouds with short-range forces do not collapse by themselves: they turn into foam where they stand. So they start with inward velocities, which the thermostat's friction takes away.

We began with nickel under MEAM. LAMMPS took 4.0 µs an atom for the solid, and `md` 10.6, because it then computed the densities twice. That has since been [mended](md-many-body.md), but the
scene had moved to niobium under UF3 (19 and 21 µs), and the drift was not measured with MEAM. Around any style `md` spent about 1.3 µs an atom with two timesteps a step, so a cheap
potential in a thin gas will reach far less than this scene does.

Drops cover fewer pixels than clouds, so frames do not get costlier: 0.65 core-seconds before and 0.53 after. The analysis rises threefold through a g(r) that reaches 28 Å.

That showed a fault of the analysis. One task measured all pairs of a partition, so a drop's seconds of work sat on one core, and that task also measured every pair of two ghosts.
A far g(r) now has its own halo from 13 of the 26 directions, and is shared among tasks of 25 ms. Dealing out single atoms in turn cost 18 ns a pair against 11 undivided at a short range,
for the cache's sake, so tasks take runs of 32.

The scene is a poor case for moving cores: the analysis's share only falls from 77% to 44%, and a fixed split came within 3% of `auto`. A scene whose two costs rise at different times tests that better: see [control-law.md](control-law.md#a-real-scene-against-every-fixed-split).

The peer's inline analysis stays on the rank that owns a partition, and its Python loop costs about 10 ms a partition. On 343 partitions it took 131 s of the peer's 151 s, which says more about
that loop than about LAMMPS. Read the peer's `simulating` time beside its total.

## Serial work

Serial work comes from a run's own kept snapshots, and not from a smaller system, because small drops have more surface. The same samples check the answers.

The 32 CPUs of our machines are threads of 16 cores. One of them runs SNAP 1.6 times slower when all are busy, so by the strict definition no program can pass 0.63 there, LAMMPS included.
We report both figures. The factor is measured on a small crystal and for the potential alone, and moves by several points with the host's other tenants, so the ratio to the peer is the firmer figure.
