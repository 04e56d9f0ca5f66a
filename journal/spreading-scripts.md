# Running a LAMMPS script across nodes

## The problem

A script ran unchanged on one node, or across nodes after a port by hand that lost its fixes. So a LAMMPS user had no reason to switch.

## The options

Only the last was built, so the others have no numbers.

| Option | Judgement |
|---|---|
| LAMMPS's own MPI ranks as tasks | They block on each other, and tasks must not. A memory image of one rank cannot move to another division of space. |
| Parse the script without LAMMPS | Lattices, `velocity create`, variables and `minimize` would be written again, each a chance of a wrong number. |
| LAMMPS sets up, and each `run` becomes a stage of `md` | The physics is written once. It needs a strict list of what is translated. |

## Decisions

**Translate once, where the run is submitted.** The plan is the summary of a prepared input, so nodes and resumes never repeat the set-up, and data files need not travel.
An identity without `spread format` means one node, which keeps earlier runs where they were.

**Pause within a step.** A script's periods need not fit `timesteps_per_step`. Shorter steps would have changed the meaning of `steps`, and printing only at the ends of steps would have lost lines.
So `md` has an `Observer`, for which it brings the atoms home in the middle of a step.

**Try a part of a large system.** Checking only what fits in memory would have left the costliest runs unchecked. The trial keeps the atoms around one atom of each combination of groups,
so that a fix on a single atom is in it. It cannot see random thermostats, so the translator refuses those that overlap fixes which they could disturb.

**Results as formulas.** `variable L0 equal ${now}` after a run becomes the formula's value at the end of that run, which the analysis carries. That is enough for the usual tensile test.
Results that steer the script keep it on one node.

**`neigh_modify every 20 check no` spreads.** LAMMPS then misses pairs, and `md` does not. Staying on one node would be stricter, but would shut out LAMMPS's own melt example. The start says so.

**Minimise last.** The translation first goes through the script with no iterations, so that a late obstacle does not waste a long minimisation.

## Measurements

| What | Result |
|---|---|
| Set-up of 18,966,528 copper atoms, to a packed bundle | 39 s, once, on a busy machine |
| 108,000 copper atoms, 1,500 timesteps, 2 x 4 cores | Script 21.8, 21.2 and 21.5 s; run file 23.5, 20.8 and 21.5 s; script with `thermo 10`, once, 22.0 s |
| The same on an overloaded machine | Script 41.6 and 43.6 s; run file 39.6 s twice; `thermo 10` 49.3 s. The script used no more CPU time. |
| LAMMPS's examples, first list | 7 of 81 |
| With `neigh_modify once no`, summed stresses, fixes without effect, and a mended count | 32 of 81 |

The aim was two thirds. Most of the rest show off one special fix each, which needs physics that `md` lacks. Scripts from papers have not been counted.

## Wrong guesses

- `once no`, which only states a default, stopped 13 examples. A strict list must know the spellings of doing nothing.
- Seven examples seemed to fail in the trial. The count had built their programs outside a load, where tasks are pickled whole.
- A log that LAMMPS had opened and not yet written to gave a first piece that replaced the thermo lines before it.
- LAMMPS's gap between an `s` face and the atoms comes from the box as it was first made. The trial now measures it, and hands it to `md`.
