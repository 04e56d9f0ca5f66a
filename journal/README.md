# The design journal

Each file is one decision, with the options that were tried, their numbers, and what failed. It describes the code of its time.
The notes on single faults are in [bugs/](bugs/README.md).

## Clients and the output folder

- [Fetching a run that has lost results](fetch-with-gaps.md)
- [Getting snapshots, dumps and checkpoints out](getting-bytes-out.md)
- [Telling `None` from NaN in results](none-and-nan.md)
- [The client and its output folder](output-folder.md)
- [The program in the output folder](program-in-the-output-folder.md)
- [What a resume may change, and results that are gone](resuming-and-gaps.md)
- [Checkpoints that the vaults write](shared-checkpoints.md)
- [Status that does not lie](status.md)
- [Steering](steering.md)
- [Sweeps](sweeps.md)
- [What a folder lacks](what-a-folder-lacks.md)
- [Large files stay with their writers](written-files.md)

## Files of atoms

- [Exporting a script's whole state](exporting-whole-states.md)
- [Which element each type is](md-elements.md)
- [Large files, in and out](md-large-files.md)

## Gangs

- [A driver's state is one graph](a-drivers-state.md)
- [Compiling in parallel](compiling-in-parallel.md)
- [Gangs whose ranks follow the cores](elastic-gangs.md)
- [What a rank may keep open at the end of a step](files-of-ranks.md)
- [Taking back what an unsaved step has appended](files-of-unsaved-steps.md)
- [A gang that follows the grants](following-the-grants.md)
- [How a gang shares cores](gang-cores.md)
- [Gangs beside sick nodes](gang-health.md)
- [Links between ranks that outlast their connections](gang-links.md)
- [What ranks lose within a turn](gang-noise.md)
- [The time between a gang's steps](gang-pauses.md)
- [How often a gang saves its state](gang-state.md)
- [LAMMPS's gang on separate machines](gangs-on-machines.md)
- [Gangs: MPI ranks in the runtime](gangs.md)
- [Which background jobs a step waits for](jobs-of-ranks.md)
- [LAMMPS as a gang](lammps-as-a-gang.md)
- [Ranks that outlast moves and faults](lasting-ranks.md)
- [Lending a rank's core](lending-cores.md)
- [When a gang gives up cores, and when it pauses](pacing-a-gang.md)
- [On how many nodes a gang runs](sizing-gangs.md)
- [Ranks yield to strangers together](strangers.md)
- [A gang's working folder is part of the step](the-folder-is-part-of-the-step.md)
- [A gang's working folder on a cluster](working-folders-on-a-cluster.md)

## LAMMPS scripts

- [Branching and extending](branching.md)
- [When LAMMPS checks a script's kernels, and what a failed check does](checking-a-scripts-kernels.md)
- [Correcting a script that has failed](correcting-failed-scripts.md)
- [Descriptors in an image of LAMMPS](descriptors-in-images.md)
- [Editing a script between two resumes](editing-scripts.md)
- [Publishing the step in which a script fails](failed-steps.md)
- [How a script's rank gets another rank's file](files-of-other-ranks.md)
- [Our kernels inside LAMMPS's ranks](kernels-in-lammps.md)
- [Carrying LAMMPS from one step to the next](lammps-restarts.md)
- [Scripts that call a library](libraries-in-scripts.md)
- [Why a script was slow on many machines](scripts-over-tcp.md)
- [Running a LAMMPS script across nodes](spreading-scripts.md)
- [Starting a large script](starting-large-scripts.md)

## Molecular dynamics

- [Services wake on common beats](common-beats.md)
- [The learned kernel near its roofline](learned-kernel-on-avx2.md)
- [Anchors ahead of the atoms, and a thicker skin](md-anchors.md)
- [What `md` loses on uneven systems and uneven cores](md-balance.md)
- [What `md` spends between its steps](md-between-steps.md)
- [Tuning the tiles: calls, tables and memory](md-calls-and-memory.md)
- [The critical path of a timestep on 64 machines](md-critical-path.md)
- [Smaller and fewer exchanges between domains](md-fewer-exchanges.md)
- [MD follows the density](md-following-density.md)
- [One kernel for ACE, MTP and NEP](md-learned-potentials.md)
- [Loads: when an atom's sums are exact](md-loads.md)
- [Many-body potentials, and LAMMPS's pair styles as tasks](md-many-body.md)
- [The resident timestep on many nodes, and in any box](md-many-domains.md)
- [Mixed precision](md-mixed-precision.md)
- [Cores that come and go within a step of `md`](md-musters.md)
- [Neighbour lists in MD](md-neighbour-lists.md)
- [`md` on 8 to 64 separate machines](md-on-64-machines.md)
- [Tiles and lasting ranks on separate machines](md-on-separate-machines.md)
- [One task and one hop for each timestep](md-one-hop.md)
- [Making the resident timestep the only one](md-one-timestep.md)
- [The pair kernels on one core](md-pair-kernels.md)
- [How MD divides its work](md-partitions.md)
- [Pressure, surfaces and groups in `md`](md-physics.md)
- [The resident timestep: one domain for a node](md-resident.md)
- [The same bytes on every processor](md-same-bytes.md)
- [Scenes that show changing costs](md-scenes.md)
- [Where a step's core time goes](md-step-budget.md)
- [Every potential on the resident timestep](md-terms.md)
- [A tile for each core, and timesteps in legs](md-tiles.md)
- [Kernels of our own for LAMMPS's commonest styles](md-vectorised-styles.md)
- [Kernels that wait for their own results](md-waiting-kernels.md)
- [Why `md` has no exchange for each layer of MACE](message-passing-potentials.md)
- [SNAP and MEAM by moments](snap-by-moments.md)
- [What a timestep costs the runtime](timestep-overhead.md)

## Placement and moving cores

- [Who wins a contested core](contested-core.md)
- [The control law](control-law.md)
- [Where the cores' time goes](idle-time.md)
- [The lab's size, on separate machines](lab-scale.md)
- [Placement: compact regions, and moves within one step](placement.md)
- [Two copies never share a rack](racks.md)
- [Rates: one model for moving and stealing](rates.md)
- [Scale: the bottlenecks, in the order in which we met them](scale.md)
- [Shipping against moving](shipping-and-moving.md)

## Programs and their inputs

- [One cache of compiled code, which travels with a run](compiled-code.md)
- [Naming code, and the state of a script](naming-code.md)
- [Python drivers of ASE and LAMMPS](python-drivers.md)
- [Programs that start threads while they load](threads-and-forks.md)

## Saving, recovery and sick nodes

- [What second copies cost](bulk-transfers.md)
- [What a lost node costs](cheaper-recovery.md)
- [A result is copied first, and made again from what is left](copy-first.md)
- [A disk's error means unknown](disk-errors.md)
- [What a drain waits for](draining.md)
- [Results lie beside their snapshot](keeping-results.md)
- [Where results and kept snapshots stay](lasting-copies.md)
- [Links that outlive their connections](lasting-links.md)
- [Links on the cores that are free](links-on-idle-cores.md)
- [How a node keeps copies](node-disk.md)
- [One measure of a node's health](node-health.md)
- [After a power cut, a run still waits for a machine that stays off](power-cuts.md)
- [One path for every recovery](recovery.md)
- [One loop restores copies](restoring-copies.md)
- [A result is sealed on every disk of its step](sealing-results.md)
- [A node with a slow link](slow-links.md)
- [A copy's states](states-of-a-copy.md)
- [Only a witness proves that something never happened](witnesses.md)

## Sharing a cluster

- [Caps on users, and their core-hours](caps-and-usage.md)
- [Sharing nodes among runs](sharing.md)

## Slurm jobs

- [Batch jobs that can be killed at any moment](batch-jobs.md)

## Starting, stopping and upgrading

- [Rolling upgrades](rolling-upgrades.md)
- [Upgrades of LAMMPS, of Lockstep, and of a cluster's addresses](upgrades.md)

## Tasks, blocks and memory

- [Analysing any system](analysing-any-system.md)
- [Comparing nodes on a run's own tasks](comparing-nodes.md)
- [Confining tasks](confinement.md)
- [What a task costs, and who hands it out](dispatch.md)
- [Taking halos and lending off the agent](halo-path.md)
- [Overdue tasks run twice](hung-tasks.md)
- [Settings that a script makes within installed libraries](library-settings.md)
- [More runnable threads than cores](library-threads.md)
- [Waiting for memory](memory-back-pressure.md)
- [A node's core: events, writers and stories](node-core.md)
- [The programming model](programming-model.md)
- [Replaying loops on the board](replay.md)
- [Running out of memory](running-out-of-memory.md)
- [Seating runs by memory](seating-by-memory.md)
- [Which scripts `md` runs, now that LAMMPS can use all nodes](shrinking-the-translator.md)
- [Suspending a task for a more urgent one](suspending-tasks.md)
- [Files under their own names](whole-files.md)
- [Making blocks write-once, and keeping runs apart](write-once.md)

## Tests and measurements

- [The baseline](baseline.md)
- [What the corrections cost](cost-of-corrections.md)
- [Where the older figures came from](earlier-measurements.md)
- [Faults on real processes: how to judge from outside, and what that found](fault-tests.md)
- [Power cuts, lost racks and hundreds of machines](hundreds-of-machines.md)
- [Measurements of releases 0.2.0 to 0.7.0](measurements-until-0.7.md)
- [Measurements of 0.8 and 0.9](measurements-until-0.9.md)
- [One job for each file, and one class for each name](one-job-for-each-file.md)
- [What we took from OCR-Vx, DLB and TINS](prior-art.md)
- [The real vault in the simulation](simulated-vault.md)
- [Testing the promises in a seeded simulation](simulation.md)
- [Where the tests' time goes](test-suite-time.md)
- [Where the time goes](where-the-time-goes.md)

## The ledger and users' orders

- [Forgetting deleted runs](deleted-runs.md)
- [What Lockstep assumes of etcd's membership](etcd-membership.md)
- [The ledger: a paused lock holder, a frozen member, and a disk that forgot](ledger.md)
- [Orders that no restore undoes](orders.md)

## The toolkit and the analysis

- [Analysing a run's past](a-run-s-past.md)
- [Following the reference through flips, slip and changes of the box](following-the-reference.md)
- [A new function in a running run, and what it costs](functions-in-a-running-run.md)
- [Surroundings for a researcher's own functions](md-surroundings.md)
- [Measuring crystals, defects and surfaces](measuring-materials.md)
- [Ray tracing across partitions](ray-tracing.md)
- [Seeing inside a crystal](seeing-inside.md)
- [Spreading the frames](spreading-the-frames.md)
