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

**The trial compares what is written.** It first compared only a run's last thermo line, positions and velocities. A search for differences found eleven, nearly all in prints, dumps and first lines.
Now LAMMPS evaluates each formula where the script does, on every timestep, with periodic fixes acting on each. A formula's tolerance comes from its terms, so that a small difference of large numbers passes.

**Each atom's stress is tallied with its energy**, in a step's last timestep, and only if something asks. The analysis could have worked it out from a snapshot, but it would need the potential,
a halo twice as deep, and the exchanges of an embedded atom a second time. The derivative of each atom's energy by strain needs no change to any kernel, but under EAM it is not LAMMPS's number.

**LAMMPS does what happens between timesteps.** Of 20 public scripts, two spread at first. Restart files, `cfg` dumps with `centro/atom`, and averages were in the way more often than physics was.

| Option | Judgement |
|---|---|
| Write each format and compute again | It scales, but each is a chance of a wrong number, and the list has no end. Built for the common columns only. |
| Carry a memory image of the set-up's LAMMPS | Exact, but as large as the whole system, and tied to one build. Not built. |
| **Gather the atoms into a new LAMMPS, made from commands** | LAMMPS's own files and minimiser for about 400 lines. It uses one core, so it ends at 4 million atoms. |

A command that changes atoms runs twice: the simulation needs the atoms, and the analysis, which alone knows the results of earlier runs, writes the files.

## Measurements

| What | Result |
|---|---|
| Set-up of 18,966,528 copper atoms, to a packed bundle | 39 s, once, on a busy machine |
| 108,000 copper atoms, 1,500 timesteps, 2 x 4 cores | Script 21.8, 21.2 and 21.5 s; run file 23.5, 20.8 and 21.5 s; script with `thermo 10`, once, 22.0 s |
| The same on an overloaded machine | Script 41.6 and 43.6 s; run file 39.6 s twice; `thermo 10` 49.3 s. The script used no more CPU time. |
| LAMMPS's examples, first list | 7 of 81 |
| With `neigh_modify once no`, summed stresses, fixes without effect, and a mended count | 32 of 81 |
| Counted again, with every example that LAMMPS can set up | 41 of 110, and then 45 with stresses, averages and LAMMPS between timesteps |
| 20 public scripts, before and after those | 2 (by reading), and 5. A sixth spread while restart files lacked the thermostat's state. |

The aim was two thirds. Most of the rest need physics that `md` lacks, each of another kind.
The public scripts are from `ZiniaJoti/Mechanical-Properties-of-Metals`, `Feryalchemist/SiC-PKA-LAMMPS`, `icme-ufabc/dislo-glide`, `shahriarabdullah/Uniaxial-Tensile-InP`, `KriteshKG/ML4AtomisticSimulations`,
`yfwang09/MG_ElastLim`, `bajpaianurag/Metallic_Glass_Indentation_Hold`, `wrj2018/MSMSE_2020`, `atomisticnet/aenet-lammps`, `simongravelle/lammps-input-files`, and four repositories of `shuozhixu` on GitHub.
Two more that today's LAMMPS rejects, and one that calls `shell`, were not counted.

## Wrong guesses

- `once no`, which only states a default, stopped 13 examples. A strict list must know the spellings of doing nothing.
- Seven examples seemed to fail in the trial. The count had built their programs outside a load, where tasks are pickled whole.
- A log that LAMMPS had opened and not yet written to gave a first piece that replaced the thermo lines before it.
- LAMMPS's gap between an `s` face and the atoms comes from the box as it was first made. The trial now measures it, and hands it to `md`.
- The first pass skipped a `minimize` and still tried the timesteps, so atoms that were placed at random blew up, and the script stayed on one node.
- A `minimize` after the last run was first handed to LAMMPS too (11ddfe7). Its files were right, but the last step's values and export were those from before it. It stays on one node again.

## What the set-up and the translation cost

A copper crystal of 19 million atoms was translated and tried in 35 s, with 4.2 GB in the largest process (one run on idle cores of an AMD EPYC). With three busy processes for each core, it took 128 s.

For 1,000 timesteps of 108,000 copper atoms on 2 nodes of 8 cores, a script took 8.7, 9.8 and 10.5 s, and the same job as an `md` run file 9.3, 9.5 and 10.3 s. The script also takes 3 to 5 s longer to start.
