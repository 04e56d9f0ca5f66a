# Which scripts `md` runs, now that LAMMPS can use all nodes

## The problem

The [translator](spreading-scripts.md) took as many scripts as it could, since any other got one node. For what `md` lacked, it gathered the atoms into a new LAMMPS, made from commands.
So three things had to agree: `md`, a model of the script, and that LAMMPS. Of 44 bugs in the translator, 15 named the third. It also used one core, and ended at 4 million atoms.

## The rule

A script uses `md` in one shape: a set-up, runs with listed fixes, and outputs that `md` computes itself, with a potential for which it has a kernel. Anything else goes to [LAMMPS's own ranks](lammps-as-a-gang.md).

| Choice | Why |
|---|---|
| No pair style without a kernel | `md` would call LAMMPS's own code, so it cannot be faster, and it would miss that code's warnings. |
| A `minimize` stays in the set-up | Many scripts relax briefly and then run for long. It takes one core, so an estimate of over a minute for 100 iterations leaves the script to LAMMPS. That limit is a judgement, not a measurement. |
| New groups, `velocity set` and `scale` stay between runs | They are keys of a stage. Cascades and tensile tests need them. |
| Stored plans keep their hand-overs | Refusing them would save about 400 more lines, but a stopped run of 0.7.0 could not go on. A gang cannot take it over either, since the thermostats' state is `md`'s. That code lies apart, in `spread/earlier/`, and `tests/fixtures/test_stored_plans.py` runs such plans. |

The price: a final `write_restart`, or one dump of `centro/atom`, now costs a script `md`'s kernels. The analysis has centrosymmetry, and every step is saved anyway.

## The check

Random scripts of `tests/apps/lammps/random_scripts.py` were compared with plain LAMMPS, in every file that they write, after `md` had got its new timestep. None differed.

| How they ran | By `md` | By LAMMPS's ranks |
|---|---|---|
| Inline, with EAM | 49 | 128 |
| Inline, with 12 potentials and 3, 10 or 100 timesteps a step | 164 | |
| By `lockstep run` on 2 or 3 nodes | 12 | 23 |

A gang must be compared with as many plain ranks, since `create_atoms` numbers the atoms by rank.

## Fixes on the same atoms

| Fix | It leaves the script to LAMMPS |
|---|---|
| Any integrator | On atoms of another |
| `nvt`, `npt`, `temp/berendsen`, `temp/rescale` | On atoms of another of these, or of `fix move` |
| `npt`, `nph` | On fewer than all atoms, or in a box with an `s` face |
| `deform` | Beside `move` or `dt/reset` |
| `nph` | If the atoms' temperature is changed between a `run 0` and its first run |
| `move` | If its group changes, a command places atoms anew, or the timestep is reset, while it is defined |
| `print`, `ave/time` | If a later fix changes their values within the timestep. Define them last. |

Groups that are made after a run count as sharing atoms unless their definitions rule that out, as `subtract` does, or two blocks that are side by side.
