# Bugs, by mechanism

Each note says how a fault showed, its cause, its fix and its test. The groups are model-labelled, from the notes' names.

## Clients and the output folder

- [A later run made losses of pending snapshots](a-later-run-made-losses-of-pending-snapshots.md)
- [A power cut emptied `values.csv` for good](a-power-cut-emptied-the-table.md)
- [A resume claimed snapshots that nobody had kept](a-resume-claimed-snapshots-that-nobody-kept.md)
- [A resume stopped its run for the upload, and took back the cancels of others](a-resume-stopped-its-run-for-the-upload.md)
- [`--allow-gaps` did not get past frozen homes](allow-gaps-stuck-behind-frozen-homes.md)
- [No program ran with NumPy 1.26.0, which was allowed](allowed-numpy-ran-nothing.md)
- [Another program went on from saved steps that had no result yet](another-program-inherited-saved-steps.md)
- [After a restore of the cluster, `checkpoint` reported a step of the abandoned history](checkpoint-after-restore-writes-nothing.md)
- [A checkpoint could not continue a folder whose last results were lost](checkpoint-could-not-continue-a-folder-with-a-gap.md)
- [A checkpoint got the program of a resume that came meanwhile](checkpoint-gets-another-bundle.md)
- [A checkpoint had the end that a later step had asked for](checkpoint-had-a-later-steps-end.md)
- [A checkpoint raised `StopIteration` if the ledger went back meanwhile](checkpoint-raised-stopiteration.md)
- [`checkpoint` confirmed a damaged folder](checkpoint-says-wrote-over-damage.md)
- [`checkpoint` skipped the results](checkpoint-skips-results.md)
- [A checkpoint and a batch job succeeded without a kept snapshot](checkpoint-succeeds-without-kept-snapshots.md)
- [A run from a checkpoint lost a confirmed change, or kept one that its file lacked](checkpoint-went-on-with-other-steering.md)
- [`submit --from` ran another user's code in the operator's command](checkpoints-program-ran-in-the-command.md)
- [A `Cluster` from a relative access file broke after `os.chdir`](client-broke-after-chdir.md)
- [A client's upload never got a new session key](client-keeps-session-key.md)
- [A closed terminal killed a local run](closed-terminal-kills-a-local-run.md)
- [Commands that copy results ended with 0 over steps in doubt](commands-ended-with-0-over-steps-in-doubt.md)
- [A copy of an output folder overwrote the original's frames](copied-folder-overwrites-linked-frames.md)
- [Copies of a folder shared the nodes' data](copied-folder-shares-data.md)
- [A copy of a sweep's member took the original's run](copied-member-took-the-originals-run.md)
- [A Ctrl-C could crash a Python program](ctrl-c-crashed-a-python-program.md)
- [Ctrl-C while the timeline was drawn gave a traceback](ctrl-c-in-the-timeline.md)
- [Ctrl-C during the set-up left a process that never ended](ctrl-c-leaves-process.md)
- [Ctrl-C during `resume RUN FILE` left a running run cancelled](ctrl-c-left-a-resumed-run-cancelled.md)
- [One damaged line hid half of the results](damaged-line.md)
- [A file that was deleted from `whole/` came back only with its next part](deleted-whole-file-stays-away.md)
- [`submit --from --out` dropped a later change, and deleted its record](earlier-checkpoint-erased-steering.md)
- [An emptied sweep kept its old runs for good](emptied-sweep-kept-its-runs.md)
- [A run that had asked to end accepted changed code](ended-run-accepted-changed-code.md)
- [`status` and `logs` failed for the members of a sweep that had ended](ended-sweep-had-no-status-or-logs.md)
- [An existing state folder stayed readable](existing-state-folder-stays-readable.md)
- [A command could fail without a message](exit-without-message.md)
- [A false array under `run_ended` ended the run](false-array-ended-the-run.md)
- [A run from a checkpoint took another run's folder](fetch-adopts-other-runs-folder.md)
- [`fetch` gave up on a slow download](fetch-gives-up-on-a-slow-download.md)
- [`fetch RUN A --out B` ignored B](fetch-ignored-its-second-folder.md)
- [`fetch` said finished with steps missing](fetch-says-finished-but-lacks-steps.md)
- [`run --steering` exited with 0 on a folder that was steered otherwise](finished-run-ignored-steering.md)
- [A folder that took a removed file's name was missing from whole/](folder-in-place-of-a-file.md)
- [The advised repair stranded a folder that two runs had filled](folder-of-two-runs-cannot-be-repaired.md)
- [A folder's page stayed on a run that was gone](folder-stuck-on-old-run.md)
- [`fetch --follow` crashed when its run was resumed](follower-crashed-when-its-run-was-resumed.md)
- [An iteration ended early without an error](follower-ends-early-after-resume.md)
- [A follower missed kept snapshots](follower-misses-kept-snapshots.md)
- [Followers gave up on stored files](followers-gave-up-on-stored-files.md)
- [Followers gave up without a leader](followers-give-up-without-leader.md)
- [A process pool kept an output folder locked](forked-pool-keeps-folder-locked.md)
- [`frames/` could not be a link to another disk](frames-on-another-disk.md)
- [Further values of a sweep could come from another program](further-values-mixed-two-programs.md)
- [A gap could not be filled once a run from a checkpoint had continued the folder](gap-stayed-after-a-checkpoint.md)
- [A gap withheld the last snapshot](gap-withholds-last-snapshot.md)
- [An interrupted order could arrive after the next one](interrupted-order-could-arrive-late.md)
- [A killed sweep went on with its old code](killed-sweep-ran-its-old-code.md)
- [The last snapshot of a run on many nodes took thousands of connections](last-snapshot-took-thousands-of-connections.md)
- [Late files left `whole/` short for good](late-files-left-whole-short.md)
- [Members that were listed but had not begun ran another program](listed-members-ran-another-program.md)
- [`logs`, `trace` and `costs` ignored a folder's access file](logs-ignore-the-folders-access-file.md)
- [`logs` was empty for a local run](logs-of-local-run-are-empty.md)
- [`logs`, `trace` and `costs` left a silent node out, and did not say so](logs-omit-silent-nodes.md)
- [A lone user was told that the run had changed during a `steer`](lone-steer-was-refused.md)
- [A long file name made a run impossible to fetch](long-file-name-cannot-be-fetched.md)
- [A long request looked like an outage](long-request-looks-like-no-leader.md)
- [One malformed submission crashed every leader in turn](malformed-submit-crashes-every-leader.md)
- [A sweep of 0.8.0 over tuples was refused, or went on with other values](member-got-another-kind-of-value.md)
- [A misspelt `--reset` succeeded](misspelt-reset-succeeded.md)
- [`movie` took hidden files for frames](movie-counts-hidden-files.md)
- [`movie` lost 16-bit and transparent frames](movie-loses-16-bit-and-alpha.md)
- [A run whose name ends in a date was not found by it](name-with-a-date-was-not-found.md)
- [A new run kept the old run's snapshot](new-run-keeps-old-snapshot.md)
- [`checkpoint --no-pause` lost its step](no-pause-checkpoint-loses-its-step.md)
- [Odd file names gave tracebacks](odd-file-names-give-tracebacks.md)
- [The follower of a moved folder wrote into another](old-follower-overwrites-new-folder.md)
- [A keeper's old inventory let the first reader after a restore miss a result](old-inventory-ended-a-readers-doubt.md)
- [An old member's missing input held back further values](old-member-held-back-further-values.md)
- [OVITO read only the start of a compressed dump in whole/](ovito-read-only-the-start-of-a-gz-dump.md)
- [`run` deleted a user's own `steering.json`](own-steering-file-was-deleted.md)
- [A file in whole/ had another file's contents](parts-joined-by-name.md)
- [The Python client raised `OSError`](python-client-raises-oserror.md)
- [A raised `keep_on_request` keeps fewer snapshots at first](raised-keep-on-request.md)
- [`read_snapshot` ran code from a file by default](read-snapshot-ran-code-by-default.md)
- [Steps that were computed again stayed in doubt](recomputed-steps-stayed-in-doubt.md)
- [A refused steering file left its first changes in the run](refused-steering-stayed-in-the-run.md)
- [A `submit` that was refused for its folder left a run going](refused-submit-leaves-a-run.md)
- [Repairing a folder wrote steps twice into whole/](repair-doubles-whole-files.md)
- [Requested snapshots were forgotten past a gap](requested-snapshots-were-forgotten-past-a-gap.md)
- [A resume changed steps that were already saved](resume-changes-steps-already-saved.md)
- [A resume ignored that an input had been made executable](resume-ignored-chmod-of-an-input.md)
- [A resumed member got the default parameters](resumed-member-got-default-parameters.md)
- [Steps that were computed again took the user's files in whole/ with them](rewind-moved-the-users-files-in-whole.md)
- [`run` in a sweep's folder deleted the saved steps of all members](run-erased-a-sweeps-saved-steps.md)
- [`lockstep run` called a folder with a gap complete](run-exits-0-with-a-gap.md)
- [`run.json` credited steps to the wrong version](run-json-credits-wrong-version.md)
- [`run.json` did not name the release that computed a run](run-json-lacked-the-computing-release.md)
- [`run` took over a Slurm job's folder that had no result yet](run-took-over-a-jobs-folder.md)
- [A second change kept parts of the first](second-steer-kept-the-first-selection.md)
- [`shell` and folders](shell-and-folders.md)
- [A Slurm job dropped the steps that a gang had saved before its first result](slurm-dropped-a-gangs-first-saved-steps.md)
- [A snapshot could run code in `export`, `render` or a branch](snapshot-runs-code.md)
- [A status blamed a run that held no core](status-blames-a-suspended-run.md)
- [The status of a folder did not name its gaps](status-hides-a-folders-gaps.md)
- [The status missed a costly analysis](status-misses-a-costly-analysis.md)
- [A program that executes an input while it loads could not be steered](steer-could-not-run-an-executable-input.md)
- [`steer` refused a function in the file of the force](steer-refused-the-file-of-the-force.md)
- [`steer` on a copy of a local sweep changed the original](steering-a-copied-sweep-steered-the-original.md)
- [`submit --from --steering` dropped the checkpoint's coming changes](steering-file-dropped-a-checkpoints-changes.md)
- [`steer` refused an open range](steering-refused-an-open-range.md)
- [`submit` waited ten minutes for a frozen keeper](submit-hangs-when-a-keeper-goes-silent.md)
- [A sweep gave other values than it was given](sweep-changed-its-parameters.md)
- [A sweep whose file was edited ran two programs](sweep-mixed-an-edited-program.md)
- [A sweep over variants of a module was taken for an edit](sweep-of-variants-was-taken-for-an-edit.md)
- [A sweep took further values from a factory with other bound arguments](sweep-took-a-factorys-other-arguments.md)
- [A parameter named `step` was missing from `sweep.csv`](swept-step-had-no-column.md)
- [Tables left out values in silence](tables-left-out-values.md)
- [Two runs whose `frames/` led to one place overwrote each other](two-folders-share-linked-frames.md)
- [A request that could not be sent blamed the cluster](unsendable-request-blames-the-cluster.md)
- [A script's run failed in silence](unwatched-run-fails-in-silence.md)
- [`verify` called an incomplete folder sound](verify-called-an-incomplete-folder-sound.md)
- [`verify` ignored the snapshot of a stop](verify-ignores-stopped-snapshot.md)
- [What was made of steps in doubt was called sound](what-was-made-of-steps-in-doubt-was-called-sound.md)
- [A fetch deleted files of `written/`, or failed there for good](written-was-not-mended.md)

## Files of atoms

- [A last number that was cut was read in silence](a-cut-last-number-was-read-in-silence.md)
- [A restart file from `md` lacked a group with a hyphen](a-restart-file-lacked-a-group.md)
- [An old snapshot was taken to hold no state](an-old-snapshot-was-taken-to-hold-nothing.md)
- [An upright prism was dumped as a block](an-upright-prism-was-dumped-as-a-block.md)
- [ASE took a binary dump's image flags for forces](ase-took-image-flags-for-forces.md)
- [A data file could lose its velocities](data-file-cut-before-velocities.md)
- [`render` and steering gave a dump's atoms the mass 1](dump-gets-made-up-columns.md)
- [A dump in `real` units was read as `metal`](dump-units-are-not-compared.md)
- [`eam` ignored a file's `UNITS`](eam-ignores-the-files-units.md)
- [A reference without atoms gave -1 vacancies](empty-reference-gives-minus-one-vacancy.md)
- [A dump's run that a result had ended could not go on](ended-dump-cannot-go-on.md)
- [`export` dropped the coefficients under a mixing rule](export-drops-coefficients-with-mix.md)
- [`export` dropped a data file's pair coefficients](export-drops-pair-coefficients.md)
- [LAMMPS could not read the export of a script with an `s` face](export-of-shrink-wrapped-script-unreadable.md)
- [The export of a spread script lacked its molecule ids](export-of-spread-script-drops-molecules.md)
- [An export dropped zero tilts, or came from after the script's error](export-of-zero-tilts-and-of-a-lost-atom.md)
- [One further column `xu` moved the atoms of a tilted dump](extra-unwrapped-column-spoils-a-tilted-dump.md)
- [`md` refused a slab's dump with `x y z xu yu`](md-refuses-a-slabs-dump.md)
- [An atom that was missing from a frame began its displacement again](msd-forgets-absent-atoms.md)
- [Types named A and B were written as elements](names-of-types-are-dumped-as-elements.md)
- [Species that are numbers were sorted as text](numeric-species-sort-as-text.md)
- [`app = "dump"` refused ordinary dumps](ordinary-dumps-are-refused.md)
- [The parts of a dump were measured as frames](parts-of-a-dump-were-taken-for-frames.md)
- [`render` of a dump used another neighbour distance than its run](render-of-a-dump-has-other-distances.md)
- [A slab's dump with `x y z xu yu` had no `msd`](slab-dump-loses-its-msd.md)
- [Restart and data files lost their type labels](type-labels-lost.md)
- [`type_names` hid swapped masses](type-names-hide-swapped-masses.md)
- [A type that only a few frames of a large dump had stopped its run](type-of-a-middle-frame-stops-a-dump.md)
- [United atoms were taken for swapped masses](united-atoms-are-refused.md)
- [An XYZ file with atomic numbers ran as one element](xyz-atomic-numbers-ignored.md)
- [Momenta were divided by other masses](xyz-momenta-take-other-masses.md)

## Gangs

- [A node that had joined a gang got no ranks in time after a brief cut](a-newcomer-waited-for-a-move.md)
- [A task that was suspended while it printed held up a rank for ever](a-suspended-print-held-up-a-rank.md)
- [`partitions = 2 * lockstep.rank_count()` failed the run](arithmetic-on-the-rank-count.md)
- [A stop lost the file of a background job that was still computing](background-job-lost-its-file.md)
- [A program's barrier was answered by a rank that had left](barrier-met-the-end-of-a-turn.md)
- [The sleeps and polls of ranks that share cores ended early](baton-cut-sleeps-short.md)
- [`system()` before `lockstep_init` hung ranks that share a core](child-takes-the-baton.md)
- [A rank's children died too early, or never](children-of-ranks.md)
- [On a cluster, a compressed log from the top of a gang's file reached the node's log compressed](compressed-log-is-printed-compressed.md)
- [`MPI_Win_allocate_shared` failed on a confined cluster](confined-shared-windows.md)
- [A stop lost what most kinds of C++ streams held](cpp-streams-stayed-in-buffers.md)
- [Debian's MPICH could not cross hosts, and then hung in `MPI_Finalize`](debians-mpich.md)
- [A driver's results had wrong energies, times and ids](driver-published-wrong-numbers.md)
- [A LAMMPS driver's `msd` counted the jump to a new atom](drivers-msd-jumped-to-a-used-id.md)
- [A resume undid an edit of a driver](edit-of-a-driver-was-undone.md)
- [After a resume, each node held and read all nodes' files](every-node-had-every-file.md)
- [Exit handlers that a gang's file registered while it loaded never ran](exit-handlers-of-the-program-never-ran.md)
- [An extended driver started from the files as the lines after its loop left them](extension-found-what-followed-the-loop.md)
- [A step was saved although the disk had refused its writes](failed-write-was-saved.md)
- [Files in a rank's working folder were hidden, and then deleted](files-of-ranks-vanish.md)
- [A finished run of `md` left its arrays in `/dev/shm`](finished-gang-left-its-arrays-in-memory.md)
- [The first fix for ranks' files broke four sound programs, and missed five losses](first-fix-of-ranks-files.md)
- [The first version of the saved folder broke six things that had worked](first-saved-folder-had-gaps.md)
- [The flush missed a rank's frozen files, and late wrappers](flush-misses-frozen-and-wrapped-files.md)
- [Later ranks found the folders and links of steps that were not saved](folders-and-links-had-no-step.md)
- [Fortran's `lockstep_get(name, x)` copied nothing](fortran-get-without-room.md)
- [Ranks that started again had forgotten that they had left, or were idle](gang-forgets-that-it-has-ended.md)
- [A gang with steps of 26 s published nothing for 90 s](gang-starved-its-analysis-on-one-core.md)
- [A gang waited for ever, or failed, after a reset of MPI's connections](gang-waits-after-a-reset.md)
- [A rank's helper could act between its rank's kill and its own](helper-acts-between-two-kills.md)
- [An independent gang with MPI hung if it had more ranks than cores](independent-ranks-hang-in-mpi.md)
- [An inline run failed while its last rank was still at work](inline-rank-at-work-is-taken-for-waiting.md)
- [A rank's exit was blamed on the network, or on other ranks](innocent-ranks-are-blamed.md)
- [A LAMMPS driver resumed its dump in another folder](lammps-driver-resumed-its-dump-in-another-folder.md)
- [A loan that did not end got a sound node set aside](late-loans-accused-nodes.md)
- [Two threads ran on a node with one core](launcher-runs-beside-a-new-rank.md)
- [A library's file passed for a flushed one](library-passed-for-a-flushed-file.md)
- [A link's `send` returned 0 after it had moved bytes](link-miscounts-sent-bytes.md)
- [A stop or a power cut spoilt, cut or doubled a local gang's files](local-files-were-the-live-ones.md)
- [A lost link between ranks failed a run whose nodes share a host](lost-link-failed-a-local-run.md)
- [Behind a firewall with the documented ports, `md` hung in step 0](md-behind-a-firewall.md)
- [Five more edits of a driver were undone](more-edits-of-a-driver-were-undone.md)
- [A gang with `replay=True` repeated saved steps when it moved](move-replays-saved-steps.md)
- [`MPI_Comm_create_from_group` hung with Open MPI, and `MPI_Publish_name` crashed](mpi-calls-that-hung.md)
- [A node that has just joined a gang gets no rank in time after a brief cut](newcomer-waits-for-ranks-after-a-brief-cut.md)
- [A stop lost what a Fortran unit of `newunit` held](newunit-was-never-flushed.md)
- [An older result let a gang suspend a healed node's first analysis](older-result-let-a-gang-suspend-a-healed-node.md)
- [A program with Open MPI failed behind `env` or a script](open-mpi-behind-a-wrapper.md)
- [`MPI_Comm_create_from_group` could hang under Open MPI](open-mpi-group-hung.md)
- [Later ranks could not append to a tar file, or to HDF5 with `libver="latest"`](open-tar-and-hdf5-could-not-go-on.md)
- [Ordinary drivers failed](ordinary-drivers-were-refused.md)
- [Intel MPI's sums changed after a fault, and MPICH 3.3 crashed](other-mpi-libraries.md)
- [With its own name as 127.0.1.1, a host failed `md` and hung scripts](own-name-on-loopback.md)
- [`MPICH_PORT_RANGE` turned off the test for closed ports, and the gang hung](port-range-hides-a-firewall.md)
- [A site that gave MPICH or Intel MPI a range of ports was refused](port-ranges-of-mpich-were-ignored.md)
- [Later ranks found their files with new times, and without their links](ranks-files-lose-times-and-links.md)
- [What a rank had written to an open file was lost](ranks-files-were-never-flushed.md)
- [Ranks on two builds of LAMMPS hung](ranks-on-two-builds.md)
- [A stop lost what a rank's own alarm was to write](ranks-own-alarm-lost-its-output.md)
- [Each recovery left a restart file behind](recoveries-leave-restart-files.md)
- [An input that a rank had renamed took another file's contents](renamed-input-took-other-contents.md)
- [`render` failed for a whole sweep, and reordered a gang's dump](render-of-sweeps-and-gangs.md)
- [A driver's repeated set-up destroyed saved files](repeated-set-up-destroyed-a-drivers-files.md)
- [After a cut, a gang's first result waited for a further turn](result-slipped-behind-a-turn-after-a-cut.md)
- [A rewritten restart file made results depend on where ranks started](results-depended-on-starts.md)
- [A resume changed a driver's trajectory](resume-changed-a-drivers-trajectory.md)
- [A driver's resume cut another run's rows from a table](resume-cut-another-runs-rows.md)
- [A result's `run_ended` skipped what follows the ranks' loop](run-ended-skips-the-ranks-end.md)
- [A gang's saved step had no state, and the run could not go on](saved-step-without-a-state.md)
- [The check's import of a module repeats what compiled code writes](second-import-repeats-compiled-writes.md)
- [A lasting rank's second `main` did not begin like the first](second-main-began-otherwise.md)
- [A seed at the top of a gang's file was dropped](seed-at-the-top-was-dropped-in-ranks.md)
- [Compiled ranks behind a script hung when they shared cores](shell-kept-the-baton.md)
- [A finished gang failed if one rank worked on for 30 s](slow-farewell.md)
- [A slow node that returned to a gang stopped it, or got no rank](slow-node-returns-to-a-gang.md)
- [With a container's 64 MB of /dev/shm, `md` died of a bus error](small-dev-shm.md)
- [The solvers of ranks that share a core all ran at once](solvers-of-ranks-all-ran.md)
- [A stop lost what some of a rank's files held](some-files-of-ranks-stayed-in-buffers.md)
- [A rank could not open `/dev/stderr`, and `> /dev/stdout` erased the log](standard-streams-of-ranks.md)
- [A stop lost what a rank had sent through a pipe](stop-kills-a-ranks-compressor.md)
- [A stop lost a sleeping job's file, and a library's bytes above a stream](stop-lost-sleeping-jobs-and-libraries-bytes.md)
- [A rank waits for ever for the lock of a suspended task](suspended-task-holds-a-lock.md)
- [Text between a wrapper and its compressor missed the flush](text-between-a-wrapper-and-its-compressor.md)
- [A thread that waited for a program lost its text](thread-behind-its-program-lost-its-text.md)
- [A stop lost the file of a job that a timer was to wake](timer-woke-a-resting-job.md)
- [The trial called replays exact without comparing anything, or failed a healthy run](trial-of-replays-proved-nothing.md)
- [A resume emptied a rank's open zip archive, or its flushed gzip file](unclosed-archives-lose-saved-steps.md)
- [A dict's view, a table's column and a file's place changed at a resume](views-and-read-ahead-changed-at-a-resume.md)
- [One-sided calls crashed ranks on several hosts](windows-crashed-without-receipts.md)

## LAMMPS scripts

- [A restart file of a step within a run went back in time](a-restart-file-went-back-in-time.md)
- [An array of a petabyte counted as the machine's fault](absurd-allocation-stops-all-replicas.md)
- [An added atom took the starting point of a lost one](added-atom-inherits-an-origin.md)
- [An added `compute reaxff/atom` counted no bonds](added-compute-reads-no-bonds.md)
- [Three allowed versions ran no script](allowed-versions-ran-no-script.md)
- [An analysed `random()` shifted the script's own random numbers](analysed-variable-draws-random-numbers.md)
- [An appended file lost its start after `shell cd` or `shell mv`](append-in-another-folder-loses-its-start.md)
- [An appended file lacked its earlier lines](appended-file-loses-its-start.md)
- [The files of an appended series of dumps lacked their earlier frames](appended-series-loses-its-starts.md)
- [Under `mlip` and `nep`, a script's atoms had the stresses of `pace`](atoms-stresses-under-mlip-and-nep.md)
- [`fix ave/time` with `start` lacked LAMMPS's first line](average-with-start.md)
- [A spread barostat dilated about another point than LAMMPS's](barostat-keeps-the-old-centre.md)
- [A bath heated the atoms that its group had only later](bath-on-later-group.md)
- [Charges that were set between runs were written as zero](charge-set-between-runs.md)
- [The check of a kernel overwrote the atoms' energies](check-overwrote-atoms-energies.md)
- [A valid script with `fix ave/chunk` was refused](chunk-averages-refused.md)
- [A `clear` removed the frames of a dump](clear-removes-a-dumps-frames.md)
- [A YAML average lacked its closing line, or had it twice](closing-line-after-an-undone-step.md)
- [Coincident atoms dropped the kernels](coincident-atoms-dropped-the-kernels.md)
- [A step published the thermo columns of an earlier timestep](columns-of-another-timestep.md)
- [Files that Colvars reads did not travel, or were not kept](colvars-files-did-not-travel.md)
- [A walker of Colvars wrote under a rank's scratch path](colvars-wrote-under-a-scratch-path.md)
- [A compressed dump was now and then deleted](compressed-dump-is-deleted.md)
- [A compute that was defined between two turns of one run was said not to exist](compute-between-two-turns.md)
- [The stress of single atoms was computed too late](deferred-stress-after-a-change.md)
- [Under `fix deform`, what LAMMPS wrote on the way had other forces and stresses](deform-values-recomputed.md)
- [Spread scripts knowingly differed from LAMMPS](documented-differences-of-spread-scripts.md)
- [Under `dt/reset`, what LAMMPS wrote on the way had another timestep](dt-chosen-again-by-lammps.md)
- [`dt/reset` began a run with the forces of later fixes](dt-reset-before-force-fix.md)
- [`dt/reset` ignored the forces on atoms that no fix moves](dt-reset-ignores-fixed-atoms.md)
- [A dump that LAMMPS wrote on the way forgot `thermo_modify`](dump-by-lammps-lacks-thermo-modify.md)
- [Names of dump files pushed results out of values.csv](dump-names-fill-the-table.md)
- [A dump of a selection can outgrow the result (open)](dump-outgrows-the-result.md)
- [An edit was misplaced in a script that had jumped to its last line](edit-before-a-final-label.md)
- [A file that a script emptied kept its old contents](emptied-file-keeps-old-contents.md)
- [A spread script that a result had ended could not go on](ended-spread-script-cannot-go-on.md)
- [Our `compute pe/atom` crashed a hybrid with `smd/tlsph`](energies-crash-a-hybrid-of-smd.md)
- [A style that called `exit` lost its step's files](exit-loses-the-last-output.md)
- [`export` crashed where `lj/cut` mixes its coefficients](export-crashes-on-mixed-coefficients.md)
- [`export` left out what a script did after its last run](export-lacks-the-last-commands.md)
- [`export` wrote zeros as the coefficients of `lj/long/coul/long`](export-writes-zero-coefficients.md)
- [An extended script of `md` crashed on a result that it had stored](extension-lacked-a-stored-result.md)
- [A script went on with the atoms that a wrong kernel had left](failed-check-kept-spoilt-steps.md)
- [A failed `read_restart` crashed the rehearsal](failed-read-crashed-the-rehearsal.md)
- [A full folder cut a script's files in silence](failed-writes-cut-files.md)
- [An unread file named `300` kept a script from resuming](file-named-like-a-number-travels.md)
- [A script's `defects.dump` failed a run with the view `defects`](file-named-like-a-views-dump.md)
- [Long headers, YAML averages and .lzma dumps were damaged](files-damaged-by-steps.md)
- [A plugin's file lost or doubled bytes](files-of-plugins.md)
- [A finished `lj/cut` script counted as another program](finished-script-is-refused.md)
- [`fix print` lost lines when it took its timesteps from a file](fix-print-skips-times.md)
- [After `minimize` and `reset_timestep`, the first frame had the atoms from before](frame-from-before-minimize.md)
- [A frame was lost when `run 0` followed `reset_timestep`](frame-lost-at-run-0.md)
- [Atoms that joined a held group later were held from the start](grip-on-later-group.md)
- [A group by id or type was empty if LAMMPS had changed atoms earlier](group-emptied-by-handover.md)
- [The step in which `fix halt` ended a run had the columns of an earlier line](halted-script-publishes-stale-columns.md)
- [The latest run could not grow in an included file](included-run-cannot-grow.md)
- [`is_file` missed a file two folders down](is-file-after-shell-cd.md)
- [Killing a script's gzip failed its run](killed-gzip-fails-a-script.md)
- [`kinetic_energy` failed for a script in `units real`](kinetic-energy-fails-in-real-units.md)
- [A thermostat on moved atoms got past the trial of a large system](large-late-group-untried.md)
- [Late stresses forgot a part's weights for bonded pairs](late-stress-forgot-a-parts-weights.md)
- [A script with a learned potential did not load from its file](learned-script-did-not-load.md)
- [A run that had been made longer could not be made shorter](lengthened-run-cannot-be-shortened.md)
- [Lepton's formulas were refused](lepton-was-refused.md)
- [A linked script read another folder's files](links-make-a-script-read-another-file.md)
- [A long scan of `run 0` was taken for an endless loop](long-scan-is-taken-for-endless.md)
- [A run could be made longer under a pair style that ramps](longer-run-under-a-ramping-pair-style.md)
- [A loop after `shell cd` was refused](loop-after-shell-cd.md)
- [Draws in the order of the atoms differ after a spread run](loop-local-after-a-run.md)
- [A frame that `maxfiles` removed uncovered an earlier run's file](maxfiles-uncovers-an-old-file.md)
- [MEAM's kernel differed from LAMMPS under a thin skin](meam-under-a-thin-skin.md)
- [MEAM's kernel differed from LAMMPS with excluded pairs](meam-with-excluded-pairs.md)
- [A `minimize` was never cut into steps](minimize-is-never-saved.md)
- [`reset_timestep` under `fix move` could get past the trial](move-and-reset-timestep.md)
- [A finished script was another program once its folder was renamed](moved-script-is-refused.md)
- [`msd` jumped when a finished script was extended](msd-jumps-in-an-extended-script.md)
- [A script's `msd` took a stretch for a jump, or a jump for a stretch](msd-lacks-a-remap.md)
- [On one node, `msd` counted from the end of step 0](msd-origin-on-one-node.md)
- [`msd` began again when it was switched on at a resume](msd-restarts-after-a-resume.md)
- [A script's `msd` began again after `delete_atoms` in a tilted box](msd-restarts-after-a-tilt.md)
- [A script's neighbour distance was that of its unrelaxed atoms](neighbour-distance-of-unrelaxed-atoms.md)
- [A NetCDF dump failed its script on several ranks](netcdf-and-restart-files.md)
- [A NetCDF file of `write_dump` could not be appended to in a later step](netcdf-of-write-dump-could-not-grow.md)
- [A file whose name had a number in `%E` did not travel](number-with-a-capital-e.md)
- [With Open MPI, each start of LAMMPS left a file in shared memory](open-mpi-leaves-segments.md)
- [`msd` jumped in a branch that opened a face](opened-branch-msd-jumps.md)
- [`pair_write` after a run had old densities](pair-write-had-old-densities.md)
- [A part that two ranks wrote in turn had the older contents](part-that-ranks-wrote-in-turn.md)
- [A script could not read back files that it wrote with `fileper`](parts-of-other-ranks-cannot-be-read.md)
- [PLUMED lost its hills on all ranks but the first](plumed-lost-hills-on-other-ranks.md)
- [PLUMED's files came out once for each rank](plumed-on-every-rank.md)
- [PPPM crashed with conda-forge's LAMMPS](pppm-crashes-with-fftw-threads.md)
- [What a script printed after `log none` was lost](printed-results-vanish-without-a-log.md)
- [A dump of `fix property/atom` had only zeros](property-atom-dumped-as-zero.md)
- [A script that had failed by `quit 1` could not be corrected](quit-cannot-be-corrected.md)
- [A run could be made longer under a ramp that a restart file had set](ramp-within-a-restored-hybrid.md)
- [A slab at a periodic face got other atoms after a run](region-group-after-run.md)
- [The rehearsal refused scripts that the dynamics make valid](rehearsal-guesses-are-binding.md)
- [A script's start hung in a client with other threads](rehearsal-hung-beside-a-thread.md)
- [A renamed column replaced `time`, or failed the run](renamed-column-replaces-a-value.md)
- [A replay that was longer than a batch job never ended](replay-begins-again.md)
- [`temp/rescale` left out the atoms of `fix move`](rescale-with-moved-atoms.md)
- [A spread script mixed anew the cross terms of its restart file](restart-cross-terms.md)
- [Restart files within a `minimize` between runs were not written](restart-in-minimize-lost.md)
- [With over 26 groups, an added atom took a lost one's starting point](reused-id-with-many-groups.md)
- [After `shell rm` of the newest restart file, a script read a much older one](roll-back-reads-the-wrong-restart.md)
- [An `&` within triple quotes joined nothing](rows-in-triple-quotes.md)
- [An energy that was taken after `run 0` ignored `thermo_modify norm`](run-0-then-energy.md)
- [A result that was taken after `run 0` came from before it](run-0-then-force.md)
- [A run that had once been shorter ended early](run-that-was-once-shorter-ends-early.md)
- [A one-node script's analysis used other masses than LAMMPS](script-analysis-uses-first-masses.md)
- [With Open MPI, a script's start hung after an inline gang](script-hangs-after-an-inline-gang.md)
- [A script's `msd` jumped where no atom moved](script-msd-jumps.md)
- [A script's `msd` began again beside an `s` face, and late after `clear`](script-msd-restarts.md)
- [A script on one node is not always saved step by step](script-steps-follow-the-rehearsal.md)
- [A crystal was all `other` if its script enlarged it later](script-that-grows-is-misanalysed.md)
- [A script that gave up with `quit 3` counted as finished](script-that-quits-succeeds.md)
- [A script's per-atom values were not those of their step](script-values-of-another-timestep.md)
- [A script whose later box is small stopped midway](script-with-smaller-box-stops.md)
- [A script for phonons was said to compute nothing](script-without-a-run-is-refused.md)
- [A second correction brought back the first failed step's files](second-correction-brings-back-files.md)
- [A second `restart` command lost the files of the first](second-restart-command-drops-first.md)
- [`set image` after a spread run gave other unwrapped positions](set-image-after-a-run.md)
- [`shell mv` of a folder failed](shell-mv-of-a-folder.md)
- [A snapshot that was given as a script kept a core busy for ten minutes](snapshot-given-as-a-script.md)
- [A script's snapshot was checked only in the first step of a run](snapshot-is-checked-only-once.md)
- [The analysis of a spread script had the forces without the fixes](spread-analysis-force-lacks-fixes.md)
- [A spread script published an average within its period](spread-average-within-its-period.md)
- [The log of a spread script lacked LAMMPS's warnings](spread-log-lacks-warnings.md)
- [A spread script stopped at a random command between its runs](spread-random-command-lacks-definitions.md)
- [A spread script's `v_name` was NaN in some of its runs](spread-value-is-nan-in-a-later-run.md)
- [A script's start could hang for good](stale-mpi-segment-hangs-a-start.md)
- [Between runs, a spread script printed the temperature from before `velocity`](stale-temperature-after-a-frame.md)
- [A stop by `steps` decided which turns of a loop got kernels](steps-decided-a-loops-kernels.md)
- [`steps` did not stop a script with a long `minimize`](steps-ignored-with-long-minimize.md)
- [Styles without energies of single atoms were refused](styles-without-atom-energies.md)
- [Two more kinds of substitution hid that a script's length depends on a result](substituted-style-hides-a-result.md)
- [Printing the force on a new group kept a script on one node, with no line named](sum-over-a-new-group.md)
- [Three suspected faults of scripts, and a trial of the readers](suspected-faults-of-scripts.md)
- [A sweep over a word that is no variable succeeded](sweep-of-a-keyword.md)
- [A published text was taken for a file](text-taken-for-a-file.md)
- [A thermostat's energy was printed as 0](thermostat-energy-printed-as-zero.md)
- [A stop reset a library's thread-local variables](thread-locals-were-not-in-the-image.md)
- [A dump's threshold did not count among what its last frame had computed](thresh-frame-then-velocity.md)
- [A dump whose `thresh` used a kept result stopped the run](thresh-on-kept-result-stops.md)
- [A dump's `thresh` was never tried](threshold-was-never-tried.md)
- [`run ... every` went on otherwise than LAMMPS after a `minimize` or a `run` among its commands](time-after-minimize-in-run-every.md)
- [The time was wrong after a `minimize` between runs](time-after-minimize.md)
- [The time counted the iterations of a first `minimize`](time-counts-first-minimize.md)
- [`fix balance ... weight time` failed in a run's second step](timers-began-anew-in-each-step.md)
- [A step could hold two spare copies of LAMMPS's memory](two-copies-of-lammps-at-once.md)
- [Two files of a script got one published name](two-files-get-one-name.md)
- [A script read a stale file, or two of its files became one](two-names-for-one-file.md)
- [A large system stopped at its second run, where two thermostats overlap](two-thermostats-stop-midway.md)
- [Typographic quotes froze what `fix print` wrote](typographic-quotes-freeze-values.md)
- [A line that was not reached could not read another file](unreached-line-cannot-read-another-file.md)
- [A branch restarted `msd` in silence](upgrade-branch-restarts-msd.md)
- [A `#` in a variable's value cut its command](values-are-parsed-twice.md)
- [A dump with full precision failed its run in the last step](wide-dump-lacks-steps.md)
- [`zbl` got no kernel if its last line had two elements](zbl-of-two-elements-got-no-kernel.md)

## Molecular dynamics

- [A benched domain slowed every timestep of a global thermostat](a-benched-domain-slowed-thermostats.md)
- [A long stretch makes the pressure tensor NaN](a-long-stretch-spoiled-the-virial.md)
- [A shell overflowed its lists, and the gang died again and again](a-shell-overflowed-its-lists.md)
- [ACE's plain embedding had another formula near a density of zero](ace-near-zero-density.md)
- [An ACE potential with a sharp inner cutoff was refused](ace-with-a-sharp-inner-cutoff.md)
- [An added stage could give another run](added-stage-differs-from-the-start.md)
- [With an `s` or `m` face, a barostat followed `timesteps_per_step`](barostat-ignores-moving-faces.md)
- [`md` stopped if one side shrank to a seventh within a step](box-shrinks-within-a-step.md)
- [The bundled Stillinger-Weber shared energy otherwise](bundled-sw-shares-energy-otherwise.md)
- [Helpers that were meant to be called were copied into each caller](called-helpers-were-inlined.md)
- [Stochastic rescaling of all atoms was too cold](csvr-too-cold.md)
- [The default cutoff left out unlike pairs](default-cutoff-ignores-pair-sigmas.md)
- [A thin box or a short cutoff shortened the neighbour distance](default-distances-follow-the-box.md)
- [Domains chose different depths, and the run failed](domains-chose-different-depths.md)
- [The domains decided digits under a short timestep](domains-decide-digits-at-short-timesteps.md)
- [An EAM table with a spare value was shifted, and valid files were refused](eam-tables-are-shifted.md)
- [An escaped atom stopped REBO](escaped-atom-stops-rebo.md)
- [`md`'s exact sums were shown for only a hundred million terms](exact-sums-of-many-atoms.md)
- [A file named `meam` got the run refused](file-named-like-the-style.md)
- [Atoms that an XYZ file fixes moved](fixed-atoms-of-an-xyz-file-move.md)
- [After a very hard collision under EAM, a healthy node was set aside](hard-collision-accuses-a-node.md)
- [After a very hard collision, the digits followed the cores](hard-collision-digits-follow-cores.md)
- [One hard collision stopped `md`](hard-collision-stops-md.md)
- [A kinetic energy beyond the exact sums went unnoticed within a step](huge-kinetic-energy-within-a-step.md)
- [The Langevin thermostat was too cold](langevin-too-cold.md)
- [A learned potential that was cut off inside its last number ran](learned-potential-cut-off.md)
- [`floor(np.log10(1000))` was 2 in users' functions](logarithms-of-powers.md)
- [The bundled Stillinger-Weber read past its table](md-bundled-potential-read-past-its-table.md)
- [Small runs of `md` crashed under `ulimit`](md-fails-under-ulimit.md)
- [`md` lost its `msd` origins with a file in /dev/shm](md-lost-its-origins-with-a-file.md)
- [Listing all neighbours wrote past an array](md-neighbour-ranges-overrun.md)
- [An overlap in a wall switched off all other forces](md-overlap-in-a-wall.md)
- [Nodes took LAMMPS's potential file in place of the lab's](md-submit-ignores-lab-potentials.md)
- [The minimizer swung between two states](minimizer-cycles-for-ever.md)
- [An MTP with an added species gave each species another's energy](mtp-with-an-added-species.md)
- [A NEP of GPUMD 5.3 was computed with another invariant](nep-of-gpumd-5-3.md)
- [A group of one atom was given a temperature](one-atom-gets-a-temperature.md)
- [`md` refused the files that OVITO writes by default](ovitos-files-are-refused.md)
- [With `adaptive_dt`, the digits of a symmetric system followed the cores](pacer-follows-the-cores.md)
- [A potential whose path leads nowhere came from the wheel, and not from the lab](path-to-potential-skips-lab-collection.md)
- [Frozen atoms jumped to the opposite face, or off their plane](resting-atoms-change-their-coordinates.md)
- [A run of 0.8.0 went on with corrected physics, and was not told](resumed-run-is-not-told-of-corrected-physics.md)
- [NEP within `hybrid/scaled` was refused](scaled-nep-was-refused.md)
- [A short ZBL ignored its factor and `compute no`](short-zbl-escapes-the-kernel-check.md)
- [A box that shrank stopped `md`](shrinking-box-stops-md.md)
- [A submitted script ran with the wheel's potential in place of the lab's](submit-ignores-lab-potentials.md)
- [Tables that a potential's file names were not found](tables-named-by-a-potential-file.md)
- [A kernel dropped Tersoff's `shift`](tersoff-shift-escapes-the-kernel-check.md)
- [The analysis did not follow an undivided axis that shrank](thin-box-that-shrinks.md)
- [One cell under a long cutoff failed with "a domain shares too many atoms"](tiny-cell-runs-out-of-routes.md)
- [An XYZ file started with stale velocities](xyz-with-two-velocities.md)

## Placement and moving cores

- [A gang began on too few nodes](a-gang-began-on-too-few-nodes.md)
- [A gang took nodes that made it many times slower](a-gang-took-nodes-that-slowed-it.md)
- [Short runs showed recovery time without a fault](a-start-was-called-a-recovery.md)
- [With one long task for each core, a heal could take over 30 s](long-tasks-left-a-heal-no-slack.md)
- [The leader's moves overfilled a node](moves-overfill-one-node.md)
- [Near-empty steps were blamed on a slow node](near-empty-steps-blamed-a-slow-node.md)
- [A task that waited once hid a slow node](one-wait-hides-a-slow-node.md)
- [A run on one slow node stayed there](run-stays-on-its-slow-node.md)
- [Emptying a slow node overfilled the others](slow-node-overfills-the-others.md)
- [A suspension changed what a user's task computed](suspension-changed-users-results.md)
- [`md` hung for good beside a run that was paused](tick-left-a-gate-shut.md)

## Programs and their inputs

- [A factory's argument was replaced by a module's fresh cache](argument-was-replaced-by-a-modules-cache.md)
- [A script's function under `functools.lru_cache` did not load on the nodes](cached-function-does-not-travel.md)
- [With `astropy.units`, a script was another program at each start](cached-hash-was-a-setting.md)
- [Changed code got the steps that the nodes had finished](changed-code-gets-old-steps.md)
- [More kinds of a module's setting could be changed unnoticed](changed-number-or-default-is-ignored.md)
- [A factory's task that held a handle was taken for another, or never shipped](closure-with-a-handle-is-mistaken.md)
- [A library's counter, and the namesake of an attribute, are taken for settings](counters-and-namesakes-were-settings.md)
- [A run that had ended early accepted a changed program, and exited with 0](ended-run-accepts-changed-program.md)
- [An inline run printed "Error in sys.excepthook" at its exit](error-at-the-exit-of-an-inline-run.md)
- [A factory drew from the script's `random.seed`](factory-drew-from-the-scripts-random-seed.md)
- [A factory lost `may_change` of an input](factory-forgot-may-change.md)
- [An input that a factory held as text neither travelled nor was refused](factory-held-an-input-as-text.md)
- [A factory resumed with a changed input that its script had read](factory-resumed-with-a-changed-input.md)
- [Members of a factory's sweep failed at random](factory-sweep-failed-members-at-random.md)
- [Tasks from a factory stalled the first step](factory-tasks-stall-the-start.md)
- [A factory was refused for the changed input of another run](factory-was-refused-for-another-runs-input.md)
- [A factory was refused if its script had a task at its top](factory-with-a-top-level-task-was-refused.md)
- [What a pickled factory set went to a copy](factorys-setting-went-to-a-copy.md)
- [A resume accepted a changed table of a `force` function](force-function-data-is-not-physics.md)
- [Workers and ranks shared what their program had set up while it loaded](forks-shared-what-the-file-had-set-up.md)
- [The check of a program's modules emptied a file of the user's](fresh-import-empties-a-file.md)
- [A program's function reached a library inside a list](function-in-a-list-reached-a-library.md)
- [What a script set on a module's function, or in a `ContextVar`, was dropped](function-settings-do-not-travel.md)
- [A further value in a script's sweep failed its finished members](further-values-failed-a-scripts-sweep.md)
- [From Python 3.13 on, a library's setting was lost in silence](fused-instructions-hid-a-call.md)
- [Settings that a library hides, and some of the standard library, were lost](hidden-library-settings-were-lost.md)
- [`run --inline` exited with 0 when a task called `sys.exit()`](inline-run-exits-0-with-steps-missing.md)
- [A module that was rewritten within a second was run in its old version](inline-runs-stale-helper-bytecode.md)
- [Under a debugger, a program got the modules of the one before](inline-shares-modules-between-programs.md)
- [`--inline` took the folder of a run that had saved steps and no result](inline-takes-over-failed-runs-folder.md)
- [`--inline` gave other digits than a cluster](inline-uses-more-threads.md)
- [An input beside a module was taken for a setting](input-beside-a-module-was-a-setting.md)
- [An executable input was not executable on the nodes](input-is-not-executable-on-nodes.md)
- [`input_names` listed other files on the nodes](input-names-differ-on-nodes.md)
- [A node read an input file that had not travelled](input-that-did-not-travel.md)
- [Inline runs that took turns ran each other's tasks](interleaved-inline-runs-swap-tasks.md)
- [A `Program` object ran without its script's library settings](library-settings-do-not-travel.md)
- [A linked input had two names](linked-input-has-two-names.md)
- [A `Program` object was refused if its module named an input that is a link](linked-input-in-a-module-is-refused.md)
- [A linked run file read the inputs beside the link's target](linked-run-file-reads-other-input.md)
- [A crystal that yielded under a barostat stopped the run](load-stops-midway.md)
- [A class that no import finds was another class in each worker](local-class-differs-between-workers.md)
- [Long lists overflowed the identity](long-lists-overflow-the-identity.md)
- [A member with a long value resumed with a function's old code](member-with-a-long-value-resumed-with-old-code.md)
- [A package named in `import_module` was not checked](missing-package-found-late.md)
- [A script that used `mpmath` could not be submitted](module-of-its-own-class-cannot-travel.md)
- [A value that a script set in its own module was ignored by the run](module-values-do-not-travel.md)
- [Nodes ran a program with another identity than the submitted one](nodes-run-another-identity.md)
- [A notebook factory's task lacked a submodule](notebook-factory-lost-a-submodule.md)
- [What an object's `warm_up` set went to a copy](objects-warm-up-set-a-copy.md)
- [A proxy object in a program with a factory of tasks failed its load](odd-value-stops-the-search-for-tasks.md)
- [An own package was parted from the file that it names](package-input-misplaced.md)
- [The place of an input made another version of a program](place-of-an-input-made-another-version.md)
- [A prepared input that was named from `__file__` failed on the nodes](prepared-input-beside-file.md)
- [A changed `Program` object got the old results](program-object-gets-old-results.md)
- [A program that restored its environment was refused](restored-environment-counts-as-read.md)
- [A run that began as a `Program` object and went on as a file had each class twice](resume-by-file-splits-classes.md)
- [A resumed `Program` object ran the old code of its state](resume-keeps-old-class.md)
- [`lockstep.run` loaded a factory as for a new run](resumed-factory-forgot-its-run.md)
- [A resumed `Program` object kept the old code of a function in its state](resumed-object-keeps-old-function.md)
- [After an inline run, a script's class kept its old parameters](script-class-keeps-old-globals.md)
- [A script's classes and closures meant something else on the nodes](script-is-rebuilt-differently-on-nodes.md)
- [A script's own CSV dialect refused its factory](scripts-own-csv-dialect-refused-its-factory.md)
- [The check's import of a module went otherwise than the user's own](second-import-differs-from-the-first.md)
- [A setting was lost if the script no longer held what had made it](setting-by-a-spent-value-was-lost.md)
- [A library's setting came from a file that did not travel](settings-from-a-file-left-behind.md)
- [A setting in a library's variable, a cached singleton or a view still went to a copy](settings-in-libraries-caches-and-views-went-to-a-copy.md)
- [Settings that a library's method or property keeps are lost](settings-that-methods-keep-were-lost.md)
- [A module that only the script imported changed a setting, and the nodes ignored it](setup-module-is-not-imported-on-nodes.md)
- [Shipping kept dead blocks, and failed a run that fits](shipped-inputs-stay-held.md)
- [A shipped task ran another closure](shipped-task-runs-another-closure.md)
- [`read_snapshot` could not read a class of the program](snapshot-of-own-class.md)
- [A pool that is not forked hung its gang](spawned-pool-lacked-the-program.md)
- [A script's program failed on the nodes if a spawned process submitted it](spawned-script-does-not-travel.md)
- [`status` looked for the cluster of an inline run](status-of-an-inline-folder.md)
- [A `Program` object with the toolkit's analysis failed after an upgrade](stored-toolkit-lacked-attributes.md)
- [A notebook's run went on with another input file](swapped-input-within-one-process.md)
- [A sweep dropped the script's settings of libraries](sweep-dropped-library-settings.md)
- [A run imported the researcher's live module](sys-path-beats-the-bundled-module.md)
- [A task of the same name in another module got the old run's results](task-of-the-same-name-gets-old-results.md)
- [A confined task could read the account's private files below /etc](tasks-read-keys-below-etc.md)
- [Inline runs in two threads got each other's blocks](threaded-inline-runs-swap-inputs.md)
- [A bad byte in a node's unpacked program gave wrong results](unpacked-input-rots-in-silence.md)
- [A variable that only the nodes had changed the results](variable-only-on-nodes.md)
- [`RATE=5 lockstep submit` ran with the default](variables-do-not-travel.md)

## Saving, recovery and sick nodes

- [A long task of a gang's analysis stood still for several turns](a-long-task-stood-still-for-several-turns.md)
- [A lost step waited behind its own analysis](a-lost-step-waited-behind-its-own-analysis.md)
- [A slow automatic checkpoint superseded a user's later one](a-slow-checkpoint-superseded-a-users.md)
- [After a restore, a checkpoint of the abandoned steps stayed the newest](abandoned-checkpoint-stayed-the-newest.md)
- [A failure of the program pardoned a node's wrong numbers](acquittal-pardoned-wrong-numbers.md)
- [Appending to a name that had been moved lost lines](append-to-a-moved-name-lost-lines.md)
- [The automatic checkpoints deleted a user's own](automatic-checkpoints-deleted-a-users-own.md)
- [One bad sector in an archive kept its node down](bad-sector-in-archive-kills-node.md)
- [A run waited for a link that broke during a repair](broken-link-during-repair.md)
- [A check that made way for a result counted as done](check-that-made-way-counted-as-done.md)
- [A checkpoint dropped the steps in doubt](checkpoint-dropped-the-steps-in-doubt.md)
- [`checkpoint` of a run with two histories hung](checkpoint-of-two-histories-hung.md)
- [The status was clean while both copies shared a rack](clean-status-with-copies-in-one-rack.md)
- [A comment made a file an input](comment-made-a-file-an-input.md)
- [The commit of a step counted reports, and did not name them](commit-counted-reports.md)
- [Damage to a segment's newest batch reads as a torn write](damage-in-the-newest-batch.md)
- [A damaged database ended a run's check at rest](damaged-database-ended-the-check-at-rest.md)
- [The dead disk of an idle node was never noticed](dead-disk-of-an-idle-node.md)
- [Workers could wait for ever on a broken board's lock](dead-holder-hangs-waiters.md)
- [A dead home was replaced only when its run finished a step](dead-home-waits-for-a-step.md)
- [A disk that could not answer said that it had no copy](disk-error-counted-as-no-copy.md)
- [A disk that filled while a program loaded failed the run](disk-fills-during-a-load.md)
- [The steps in doubt could begin after the first spoilt one](doubts-began-too-late.md)
- [A drain ended before a stopped run's program was copied](drain-loses-a-stopped-runs-program.md)
- [`drain` called a forgotten node drained while it had the only copies](drain-of-forgotten-node.md)
- [`drain` called silent nodes drained that had the only copies of results](drain-of-silent-home.md)
- [A killed `submit` made drains wait for ever](drain-waits-for-abandoned-upload.md)
- [A drain waits for a run that only an operator can move](drain-waits-for-an-operator.md)
- [A node was called drained before the ledger knew that no run needs it](drained-before-the-ledger-knew.md)
- [A run waited for a node that had been called drained](drained-node-is-awaited.md)
- [A run that had just ended was called short of copies](ended-run-seems-short-of-copies.md)
- [Failed automatic checkpoints filled the shared folder](failed-checkpoints-pile-up.md)
- [A first cut set a node aside for nine minutes](first-cut-doubled-a-slow-links-term.md)
- [A run that stopped in its first step could be refused for its own copies](first-step-refused-for-its-own-disk.md)
- [Blocks that arrived under a `ulimit` failed a run that fits](full-arena-skips-recovery.md)
- [A run with `--nodes-max` gave a healed node no task during its probation](full-crew-kept-a-healed-node-out.md)
- [A finished run kept one copy if the node chosen for the new ones was full](full-heir-left-one-copy.md)
- [One full disk made every submit fail](full-keeper-refused-every-submit.md)
- [A run from the time of two machines waited for either one for ever](grown-cluster-waits-for-one-host.md)
- [A node whose loss cost no recovery dropped its program when it healed](healed-guest-loaded-again.md)
- [A healed node ran the long tasks of all others, one after the other](healed-node-collected-long-tasks.md)
- [A healed node with a gang's only rank gave its analysis away](healed-node-gave-its-analysis-away.md)
- [A healed node did nothing for over 30 s](healed-node-idle-with-wide-tasks.md)
- [A healed node missed a step while it loaded the program again](healed-node-misses-step-while-loading.md)
- [A healed node got no work from a run with one wide task](healed-node-of-one-partition-run-waits.md)
- [A healed node's wait left no time for a gang's launch and replay](healed-node-waited-for-a-launch-or-replay.md)
- [A healed node that a gang shares with another run got no rank](healed-shared-node-gets-no-rank.md)
- [One node that hung while loading held a start for ever](hung-load-held-a-start-for-ever.md)
- [A wide task that hangs once holds its run up for good](hung-wide-task-holds-a-run.md)
- [A link was closed as idle with bytes still unsent](idle-link-drops-unsent-bytes.md)
- [Kills on the only machine with cores failed the run](kills-on-the-only-machine-failed-a-run.md)
- [A large result on a slow disk could not be read](large-result-on-a-slow-disk.md)
- [A crowded node ran tasks of a step that was saved](late-guests-simulate-a-saved-step.md)
- [A run's later steps filled the disk for good](later-steps-take-the-oldest-steps-room.md)
- [Only 32 names of tasks were compared](later-task-names-were-not-compared.md)
- [A program that did not load on one machine failed its run](load-error-of-one-node-fails-the-run.md)
- [Dying workers on the only machine that was up failed the run](lone-machine-failed-a-run.md)
- [Results that readers had seen were taken back](lone-machine-takes-results-back.md)
- [No cluster took a checkpoint with very many blocks](long-manifest-refuses-a-checkpoint.md)
- [With long tasks in both programs, a heal's first result can be late](long-simulation-and-analysis-miss-a-heal.md)
- [A lost answer in a vote acquitted a node with wrong numbers](lost-answer-acquitted-a-wrong-node.md)
- [A run whose program was lost waited without saying why](lost-program-hangs.md)
- [Hundreds of stopped runs jammed the leader, and were left out of its list](many-stopped-runs-jam-the-leader.md)
- [When more nodes returned than a gang has ranks, some never simulated](more-nodes-returned-than-ranks.md)
- [A node whose links lost only large packets forced a recovery every few seconds](mtu-black-hole-never-set-aside.md)
- [A new run stopped with "result 0 may have been seen"](new-run-stops-after-a-restore.md)
- [One silent connection made a healthy node unreachable](one-dead-connection-cost-a-recovery.md)
- [A node behind a firewall forced a recovery every 4 s](one-way-cut-never-set-aside.md)
- [A node that had been outvoted 13 times was let go](outvoted-node-was-let-go.md)
- [An output that had been outvoted was saved](outvoted-output-was-saved.md)
- [Sound machines were put in doubt for what a pickle shows of its process](pickles-showed-their-process.md)
- [A probation of 12 s and a step of 15 s left a gang no slack](probation-left-a-gang-no-slack.md)
- [A fault that came and went was dated by the last probe that it passed](probe-dated-a-fault-too-late.md)
- [A run asked for its program although a node had it](program-on-a-node-that-left.md)
- [A put-back disk denied a result that a reader had seen](put-back-disks-deny-a-seen-result.md)
- [A long random task was run four times after every restart](random-task-was-compared-again.md)
- [Ranks left a wrong node before any probe had tried it](ranks-left-a-node-unprobed.md)
- [A wrong rare task cost a run its oldest checkpoint](rare-task-cost-the-oldest-checkpoint.md)
- [A passing read error cost a copy, even the last](read-error-drops-last-copy.md)
- [A passing read error hid a disk's seals](read-error-hid-the-seals.md)
- [A recovery gave partitions to a node that was still loading](recovery-waited-for-a-loading-node.md)
- [Nodes that went in turn put off a stopped run's repair](repair-put-off-node-by-node.md)
- [A repair spun on a disk that could not keep the run's record](repair-spun-on-a-disk-without-the-record.md)
- [With one of three machines dead and another restarted, a run may wait](restart-beside-a-death-needs-a-witness.md)
- [A node that restarted during a cut got no real task for up to 70 s](restarted-node-missed-the-heal.md)
- [A disk's rest kept a healed node from working within 30 s](resting-disk-delays-a-heal.md)
- [Restoring step 0 deleted the run](restoring-step-0-deletes-run.md)
- [A recovery could publish a result that came from another node's bad file](result-from-another-nodes-bad-file.md)
- [Results were lost although a returning disk had every piece of their steps](result-lost-beside-its-snapshot.md)
- [A saved step's result was lost with both keepers](result-lost-with-both-keepers.md)
- [After a power cut, a result was published with one copy](result-published-with-one-copy.md)
- [A run stops for a result that was never published](result-stored-before-its-state.md)
- [A resume after any failure let a seen result be replaced](resume-gave-up-a-pledged-result.md)
- [A load that was to be tried again on the same node hung the run](retried-load-hung-the-run.md)
- [Steps were saved on a block that had rotted](reused-state-block-has-rotted.md)
- [A reused file of a gang's state came back with two names](reused-state-file-with-two-names.md)
- [One bad bit in an archive's index lost all its results](rotten-index-hides-good-rows.md)
- [A run that ended in its first step was never searched](run-ended-before-first-step-never-rests.md)
- [A run that had filled the disk waited for ever](run-that-filled-its-disks-waited.md)
- [A run waited for room that it had](run-waited-for-room-that-it-had.md)
- [Tasks that were kept for a sample never reached a healed node](sampled-tasks-never-reached-a-healed-node.md)
- [A second change of leader forgot results that only a silent machine had heard of](second-failover-denies-results.md)
- [A healthy run was called short of copies](short-of-copies-flickers.md)
- [A short run of long tasks was never compared](short-run-of-long-tasks-was-never-compared.md)
- [A node with a slow link holds its runs up](slow-link-holds-runs-up.md)
- [A link that was slow for half a minute hung the run for good](slow-link-loses-a-vouch.md)
- [After one lost result, no snapshot was deleted again](snapshots-never-freed-after-lost-result.md)
- [Sound nodes were set aside for their links](sound-links-were-called-slow.md)
- [A space hid that a script's length depends on a result](space-hides-a-result.md)
- [A folder's note named silent nodes after they were back](stale-note-of-a-lost-snapshot.md)
- [A leader's own stall counted as a cut of all nodes](stalled-leader-counted-as-a-cut.md)
- [Under `static:K`, the first result after a heal took up to 41 s](static-policy-delayed-a-heal.md)
- [The status called a sound result lost](status-calls-a-sound-result-lost.md)
- [The status of a run that had lost a piece named no checkpoint](status-names-no-checkpoint.md)
- [A steer leaked memory](steer-leaked-notes.md)
- [`steer` loaded another user's program without `--trust`](steer-loaded-anothers-program.md)
- [A run saved new steps while a dead node's files had one copy](steps-saved-while-files-had-one-copy.md)
- [A suspended run waited for a leader, and looked idle to one](suspended-runs-are-forgotten.md)
- [One swallowed handshake between two vaults holds a run up for good](swallowed-handshake-holds-a-run.md)
- [A task that met a full disk failed its run](task-on-a-full-disk-failed-the-run.md)
- [A machine that woke from a freeze was set aside for hanging tasks](thawed-machine-is-set-aside.md)
- [A third machine without partitions did not judge](third-machine-did-not-judge.md)
- [Two machines with other numbers gave a run that succeeded](two-machines-differed-and-succeeded.md)
- [Two machines that differed in some arrays, or in plain floats, gave a run that succeeded](two-machines-differed-in-plain-floats.md)
- [Two resets during one large copy rolled the run back](two-resets-roll-a-run-back.md)
- [A run on two machines waited for the dead one after a change of leader](two-voters-wait-for-one-machine.md)
- [Between its upgrade and its restart, a host computed under the old release's name](upgraded-host-computed-under-the-old-name.md)
- [The snapshots of an active run that waits were never checked](waiting-run-is-not-scrubbed.md)

## Sharing a cluster

- [A run that waited for silent machines kept its cores idle](a-waiting-run-kept-its-cores.md)
- [A node that was once slow crashed the leader under another policy](benched-node-crashed-the-leader.md)
- [A cap stopped, failed or kept waiting a run that fitted it](caps-stopped-runs-that-fit.md)
- [Confinement refused shared values, `tmpfile` and the compiled adapter](confinement-refuses-ordinary-calls.md)
- [Cores swung between runs whose costs were constant](cores-swing-between-runs.md)
- [Endless tasks kept all of a node's cores but one](endless-tasks-keep-all-cores-but-one.md)
- [A run that was losing nodes blamed its program](false-cause-when-sharing.md)
- [A run was moved to a freed node with too little memory](freed-small-node-fails-a-run.md)
- [Full disks failed a confined run, or stalled it](full-disk-fails-a-confined-start.md)
- [A hung task held up another user's run](hung-task-holds-another-run.md)
- [A node that was slow once stayed slow while it was idle](idle-node-stayed-slow.md)
- [A write for a later step made its run look starved](later-write-counted-as-starved.md)
- [A long task was suspended only once](long-task-was-suspended-only-once.md)
- [Another user's long tasks starved a run on nodes of one core](long-tasks-starve-on-small-nodes.md)
- [Another user's long tasks took most of a run's fair share](long-tasks-starve-other-user.md)
- [A new leader took nodes whose memory a run needed](new-leader-forgets-a-run-s-size.md)
- [A new run of long tasks took every core of the cluster](new-run-of-long-tasks-takes-every-core.md)
- [`checkpoint --no-pause` paused a queued run](no-pause-checkpoint-pauses-queued-run.md)
- [Passing a node to another run killed its tasks](node-handover-kills-running-tasks.md)
- [A queued run that could never fit kept every sick node in service](oversized-run-kept-sick-nodes.md)
- [A hung run held up the whole queue](queue-waits-behind-a-hung-run.md)
- [A queued run failed for good while nodes were away](queued-run-fails-while-nodes-return.md)
- [A queued run waited for nodes that had long been replaced](queued-run-keeps-dead-voters.md)
- [A task's read-only folder was never removed](read-only-folder-blocks-erase.md)
- [Runs of 0.7.0 with a pair style failed on a confined cluster](restarted-fork-server-forgets-the-gang.md)
- [Short tasks got almost no time on a node with more runs than cores](short-tasks-starved-on-crowded-nodes.md)
- [A `Snapshot` gave another run's blocks](snapshot-object-reads-another-run.md)
- [Runs that only stored copies on a node took a share of its memory](storing-runs-take-a-share-of-memory.md)
- [A confined task could read its host's keys](tasks-read-the-hosts-file.md)
- [A node kept its turns out of phase after its clock was put right](turns-keep-old-clock.md)
- [A run never had its turn on all its nodes at once](turns-out-of-phase.md)
- [Nodes of unequal size gave users unequal shares](unequal-nodes-gave-unequal-shares.md)
- [A run of wide tasks got 8 of 256 cores](wide-tasks-lost-their-share.md)

## Slurm jobs

- [A job's checkpoints passed over a missing file](a-jobs-checkpoints-passed-over-a-missing-file.md)
- [A copy of a job's folders took the hosts' copies from its renamed original](copied-job-shares-the-hosts-copies.md)
- [`stop --slurm --erase` after a plain stop erased nothing, with exit status 0](erase-after-a-stop-in-slurm.md)
- [A takeover that failed forgot the hosts to which it had moved the run](failed-takeover-forgets-hosts.md)
- [A result that failed its run did not get the earlier job's snapshots](failing-result-lost-earlier-jobs-snapshots.md)
- [A batch job called a folder complete that lacked the last snapshot](job-complete-without-last-snapshot.md)
- [A job for another program went on from the folder's checkpoint](job-continues-another-program.md)
- [After a requeue, a job kept fewer snapshots than a result asked for](job-drops-requested-snapshots.md)
- [A Slurm job erased the steps of a run that was resumed after its last checkpoint](job-erased-a-resumed-runs-steps.md)
- [A job deleted all that its tasks had printed](job-erases-what-tasks-print.md)
- [A requeued job went past a result that fails the run](job-goes-past-a-failing-result.md)
- [A run that failed in a Slurm job left no last snapshot](job-leaves-no-snapshot-of-its-stop.md)
- [A job failed under `sbatch --export=NONE`](job-without-a-path.md)
- [Requested snapshots of an earlier job never reached the output folder](last-job-forgets-requested-snapshots.md)
- [A job began at step 0 in an output folder that had moved](moved-job-folder-began-again.md)
- [A result that was lost long ago made a takeover go back to its checkpoint](old-gap-costs-a-takeover.md)
- [A job with some of the hosts spoiled the copies for the job that got all](partial-takeover-spoils-copies.md)
- [After an error in the analysis, the next Slurm job discarded saved steps](slurm-analysis-error-discards-saved-steps.md)
- [A job that began at a copied checkpoint and published nothing blocked all later ones](slurm-branch-refused.md)
- [A job replaced published results whose copies were alive on other hosts](slurm-copies-on-other-hosts.md)
- [Some damage to the newest checkpoint failed every later job](slurm-damaged-checkpoint-blocks-jobs.md)
- [One damaged `checkpoint.json` stopped all of a job's checkpoints](slurm-damaged-head-stops-checkpoints.md)
- [A fenced job could cut a published snapshot in a linked folder](slurm-fenced-job-damages-linked-snapshots.md)
- [A job did not say why its host could not start](slurm-host-fails-in-silence.md)
- [A job that another job submitted took itself for that job](slurm-inherited-job-ids.md)
- [A job asked Slurm for hosts that it could never be given](slurm-job-asks-for-hosts-it-cannot-have.md)
- [A takeover without the keepers that was killed left the run stuck with two histories](slurm-killed-takeover-leaves-two-histories.md)
- [A job that ended just after its last result left the run without its last snapshot](slurm-last-snapshot-never-arrives.md)
- [A takeover with a late host moved the run to hosts that no note named](slurm-late-host-hides-moved-copies.md)
- [A kept snapshot that was lost long before cost a takeover its saved steps](slurm-lost-snapshot-discards-saved-steps.md)
- [A passing outage in a takeover made the job discard every saved step](slurm-passing-outage-discards-copies.md)
- [A second job in one allocation erased the first one's disks](slurm-second-job-erases-first.md)
- [A takeover on a host that had once crashed gave the run a second history](slurm-stale-host-forks-the-run.md)
- [A job took over stale disks, and replaced published steps without an order](slurm-stale-hosts-replace-saved-steps.md)
- [A takeover erased the copies of another job that had had the same id](slurm-takeover-erases-other-jobs-copies.md)
- [A takeover gave up hosts of its own job](slurm-takeover-gives-up-on-a-blip.md)
- [A takeover gave up on steps of a few minutes](slurm-takeover-gives-up-on-long-steps.md)
- [A takeover went past missing results](slurm-takeover-leaves-gaps.md)
- [`status` failed for the folder of a Slurm job that had ended](status-of-ended-job.md)
- [A steer by id was lost as a Slurm job ended](steer-was-lost-as-a-job-ended.md)
- [Three tests could fail by chance](tests-race-with-processes.md)
- [Variables for a user's own `srun` stopped a job](users-srun-variables-stop-a-job.md)

## Starting, stopping and upgrading

- [A trial cluster on a copied state folder erased the original](copied-state-erases-original.md)
- [An operator's `nodes` link that led nowhere gave a raw error](dangling-nodes-link.md)
- [With a restored state folder, `stop --erase` let a revoked user back in](erase-after-state-restore-unrevokes.md)
- [An erase deleted the data of a cluster that still ran](erase-deletes-under-running-cluster.md)
- [`cluster start --foreground` let revoked users back in](foreground-start-forgets-revocation.md)
- [A host and a container on it counted as two machines](host-and-container-count-as-two.md)
- [A host could not start again on a full disk](host-could-not-restart-on-a-full-disk.md)
- [A host that was lent to another cluster deleted the first cluster's runs](lent-host-deletes-runs.md)
- [Replacing the keys locked a cluster out of its data](new-keys-change-the-control-hosts.md)
- [A node crashed inside libpython as it ended](node-crashed-at-its-exit.md)
- [A controller of another release took the lead, and refused every node](odd-release-standby-stops-cluster.md)
- [On most kernels, a confined task could start commands through the account's sockets](old-kernels-leave-sockets-open.md)
- [An operator's own link to the nodes' data was refused](own-nodes-link-refused.md)
- [`cluster start --foreground` skipped a pending revocation](pending-revocation-in-the-foreground.md)
- [A node of another release never heard of a revocation](refused-node-misses-revocations.md)
- [A run was computed by another release than its user's, in silence](releases-mixed-in-silence.md)
- [Replacing the keys took a local cluster's runs away](replacing-keys-drops-local-runs.md)
- [A resume on fewer nodes failed by chance](resume-on-fewer-nodes-failed.md)
- [A restored state folder confirmed revocations that had no effect](revoke-after-state-restore.md)
- [A run failed between an installation and the cluster's restart](run-failed-between-install-and-restart.md)
- [`cluster stop` stopped and erased another cluster](stop-erases-removed-hosts.md)
- [Every stop failed for a host that had left the file](stop-fails-for-removed-host.md)
- [`cluster stop` did not wait for a run that waited for cores](stop-gives-up-on-a-waiting-run.md)
- [`cluster stop` did not say what it had left undone](stop-is-silent.md)
- [With a restored state folder, `stop` and `stop --erase` missed hosts](stop-misses-forgotten-hosts.md)
- [`cluster stop FILE` left a host running that had come back into the file](stop-skips-a-host-that-came-back.md)
- [A stopping agent dialled its peers again](stopping-agent-dials-again.md)
- [A third host could not join two running ones](third-host-cannot-be-added.md)
- [A host whose probe had failed was started without the check of its disk](unexamined-host-was-started.md)
- [A finished run was refused after an upgrade](upgrade-finished-run-refused.md)
- [An upgraded run that carries only in some steps failed](upgrade-occasional-carry.md)

## Tasks, blocks and memory

- [A structured array lost `align=True`](aligned-records-lose-alignment.md)
- [`allsum` of empty lists gave `None`](allsum-of-empty-lists.md)
- [The analysis got a widened box at an open face](analysis-gets-a-widened-box.md)
- [A task's solver went on beside the next task](children-outlived-their-task.md)
- [Every run left a mapping in each agent](collected-board-keeps-its-mapping.md)
- [A comparison waited for a long task beside an idle core](comparison-waits-beside-an-idle-core.md)
- [A task's crashes on other nodes were not counted](crashes-on-peers-were-not-counted.md)
- [A standby on crowded CPUs never took over](crowded-standby-never-leads.md)
- [A cancel or a recovery could leak a run's arena](dropped-arena-leaks.md)
- [Dropping a large arena got its node evicted](dropped-arena-silences-node.md)
- [A write far past a shared array goes unnoticed](far-overrun.md)
- [An interrupt during the load printed a fork server's traceback](fork-server-traceback.md)
- [A suspended task's children stayed frozen after its end](frozen-children-outlived-their-task.md)
- [A loop was held for good by a few unread bytes](jammed-loop-deadlock.md)
- [A spread `fix langevin` had another friction than LAMMPS's](langevin-friction-differs.md)
- [Three legal uses of `carry` stopped the run](legal-carries-refused.md)
- [Arrays of long doubles kept stray bytes](long-double-padding.md)
- [A longer history replaced the ledger's in silence](longer-history-replaces-in-silence.md)
- [Tasks that feed a loop can run ahead until memory is full](loops-run-ahead.md)
- [Hundreds of thousands of ready tasks could silence a node](many-ready-tasks-silence-a-node.md)
- [A missing key hung the run behind a loop and a `split`](missing-key-hangs.md)
- [`atom_style template` could crash at the start, and was not exported](molecule-templates.md)
- [A status said "5 of 3 cores busy"](more-cores-busy-than-held.md)
- [A `when` inside a question of `when` gave a stale graph](nested-when-reuses-graph.md)
- [A new array replaced a function's own constant](new-array-replaced-a-default.md)
- [Senders that were a step ahead took their reader's room](next-step-takes-the-readers-room.md)
- [A NumPy integer as `outputs` killed the worker](numpy-count-of-outputs.md)
- [NumPy's integers were not taken as counts](numpy-integers-as-counts.md)
- [One machine's lack of memory, or its emptied `/dev/shm`, failed the run](one-machines-memory-failed-the-run.md)
- [A sound node was convicted for the order of a set](order-of-a-set-convicted-a-node.md)
- [One partition's block was published in silence](publish-of-one-partition.md)
- [`publish` wrote what a value held at the end of `analyse`](publish-reads-value-late.md)
- [A `np.recarray` from a neighbour failed inside NumPy](recarray-block-is-unusable.md)
- [A `repeat` deadlocked once blocks took a quarter of the memory](repeat-deadlocks.md)
- [Long steps slipped too far, and moved too late](reserve-slips-too-far.md)
- [A running mean in a loop of 24 runs never started](running-mean-hangs.md)
- [A run of short tasks got a third of a shared core](short-tasks-get-a-third-of-a-core.md)
- [The dashboard died when `results.jsonl` was cut](sigbus.md)
- [A stall also gave memory to a sender that nobody waited for](stall-widens-other-piles.md)
- [A task's standard output no longer served as a file, and long lines tore](standard-output-is-no-file.md)
- [A suspended sleeping task kept its core for good](suspended-sleeper-kept-its-core.md)
- [A sweep stood still for seconds at each partition](sweep-stalls-for-each-partition.md)
- [A coarse time stamp put a healthy run in doubt](time-stamp-accuses-a-node.md)
- [Returning free pages made tasks fail for lack of memory](trim-refuses-memory.md)
- [The watch for long tasks kept a piece in memory](watch-kept-a-piece-in-memory.md)

## Tests and measurements

- [The test of two histories sometimes met an earlier, rightful stop](fork-test-struck-between-two-writes.md)
- [A seed of the simulation played differently on another number of CPUs](seeds-followed-the-number-of-cpus.md)
- [The simulation's owner made a second run under the same id](simulated-owner-submitted-a-run-twice.md)
- [Two tests of lasting ranks assumed that no node is benched](test-assumed-that-no-node-is-benched.md)
- [The simulation expected a healed node to work for a run that was bound to fail](test-awaited-work-for-a-doomed-run.md)
- [A test counted on three voters in every probe](test-counted-on-three-voters.md)
- [A test raced with TCP's acknowledgement](test-raced-with-an-acknowledgement.md)
- [More tests counted on a quiet machine](tests-counted-on-a-quiet-machine.md)
- [Tests of ledgers, slow links and late hosts failed on a slow machine](tests-judge-a-slow-machine.md)
- [The tests of the status's verdicts judged the machine's speed](tests-judged-speed.md)
- [Two tests could be given the same ports](tests-share-ports.md)
- [Two more seeds failed by faults of their checks](two-more-seeds-failed-by-their-checks.md)
- [Two seeds failed by faults of their checks](two-seeds-failed-by-their-checks.md)
- [Unequal collective calls in `simulate` paired up wrongly](unequal-collectives-in-simulate.md)

## The dashboard

- [The dashboard mixed two runs, and six smaller untruths](dashboard-mixes-two-runs.md)
- [The dashboard showed seven things falsely](dashboard-showed-false-figures.md)
- [Three small untruths on the dashboard](dashboard-small.md)
- [The dashboard took `None` for NaN](dashboard-takes-none-for-nan.md)
- [A finished run was given the verdict on its last steps](last-verdict.md)
- [A folder that begins late had coarse plots](late-folder-coarse-plots.md)
- [The pace after a resume was far off](pace-after-resume.md)
- [A slow node stayed named after it was gone](stale-node-banner.md)
- [The dashboard showed values without their steps, and other faults](the-dashboard-mislabelled-values.md)
- [The dashboard drew a curve over another measurement](wrong-x-axis.md)

## The ledger and users' orders

- [A backup of the ledger called a run finished that a resume had extended](backup-calls-extended-run-finished.md)
- [A cancel during the upload was undone](cancel-during-upload-is-undone.md)
- [A cancel after the loss of the ledger forgot results that readers had seen](cancel-forgot-a-lost-ledgers-results.md)
- [Lockstep dropped the history of other programs' keys in an existing etcd](compaction-dropped-others-history.md)
- [The controller grew with each deleted run](controller-keeps-deleted-runs.md)
- [Clocks choose between a drain and its undoing](dates-ranked-two-drains.md)
- [A drain ended while the quorum or a run still needed the node](drain-ended-while-the-node-was-needed.md)
- [The drain of a node with a full disk never ended](drain-of-a-full-disk-never-ended.md)
- [`stop --erase` left every run in an existing etcd](erase-leaves-runs-in-existing-etcd.md)
- [No new leader could load a large ledger](etcd-large-ledger-never-loads.md)
- [Two living control hosts could wait for each other for good](etcd-rejoin-strands-the-ledger.md)
- [A member of etcd on a slow disk was wiped again and again](etcd-slow-member-never-rejoins.md)
- [Python 3.13 refused an existing etcd with an ordinary root certificate](existing-etcd-on-python-3-13.md)
- [A `resume FILE` that failed undid another order](failed-resume-undoes-another-order.md)
- [A node accepted a grant of a replaced ledger's leader](grant-of-a-replaced-ledger.md)
- [`cluster host stop` waited until the runs' rest was over](host-stop-outlasts-the-rest.md)
- [Ctrl-C on `checkpoint` left a cancelled run running](interrupted-checkpoint-restarted-a-cancelled-run.md)
- [The order of a killed command arrived after a later one](killed-cancel-undid-a-resume.md)
- [After the loss of the ledger, `fetch` went past results on silent nodes](lost-ledger-forgets-silent-homes.md)
- [A lost ledger lifted all caps, and a rotten figure of usage emptied the ledger](lost-ledger-lifted-all-caps.md)
- [A drain after a restore lost to an older order](older-drain-order-wins.md)
- [An older `steer` overrode a newer one](older-steer-overrode-a-newer-one.md)
- [A pause during the upload was confirmed and ignored](pause-during-upload-is-ignored.md)
- [A repeated resume undid a later cancel](repeated-resume-undid-a-cancel.md)
- [A restored ledger repeated a stop from before its backup](restore-repeats-an-old-stop.md)
- [A restored ledger took orders before it had heard any node](restored-ledger-answers-before-nodes.md)
- [A restored ledger let a running run be deleted](restored-ledger-deletes-a-running-run.md)
- [A new reader could be denied a result that others had seen](restored-ledger-denies-results.md)
- [An order that a restored ledger had confirmed was dropped](restored-ledger-drops-orders.md)
- [A restored ledger undid a cancel and a resume](restored-ledger-overrides-later-orders.md)
- [A restored ledger replaces a result that a reader has seen](restored-ledger-replaces-a-seen-result.md)
- [A plain `resume` on a restored ledger brought back the old program](restored-resume-undoes-a-queued-change.md)
- [The dashboard took results back while no controller led](results-go-back.md)
- [A resume brought back the program or policy that another had replaced](resume-brought-back-an-older-program.md)
- [`resume` could leave a run stopped](resume-leaves-run-stopped.md)
- [A resume could succeed and leave its run to pause](resume-met-an-older-pause.md)
- [A run was resumed without its program](resume-of-a-killed-upload.md)
- [A node's retry wrote an old term over a newer one](retried-term-replaces-a-newer-one.md)
- [A machine that returned brought back a drain that had been undone](returned-machine-brought-back-a-drain.md)
- [Rot in the name of a plan brought back the plan before it](rot-brought-back-an-older-plan.md)
- [One rotten bit in a local ledger's header stopped each start](rot-in-the-ledgers-format-stopped-each-start.md)
- [Rot in the name of a ledger key went unnoticed](rotten-key-hides-a-plan.md)
- [A bit that rotted in the ledger was believed](rotten-ledger-was-believed.md)
- [A leader whose clock was behind reordered the queue](set-clock-reorders-the-queue.md)
- [After a restore, a later steer hid a confirmed one](steer-hidden-by-a-later-one.md)
- [A steered run failed when given-up machines returned, and asked for nodes that were up](steered-run-failed-when-machines-returned.md)
- [The ledger's own recovery took longer than a heal may](stranded-ledger-outlasted-a-heal.md)
- [A third host erased all usage](third-host-erased-all-usage.md)
- [A run waits for a dead machine, although its third machine has just returned](third-machine-returns-too-late-to-vote.md)
- [After any give-up, an unconfirmed stop can halt a run that was resumed since](unconfirmed-stop-halts-a-resumed-run.md)
- [Results that left no trace were replaced in silence](untraced-results-replaced.md)
- [A waiting `drain` undid a later `drain --undo`](waiting-drain-overrides-its-undo.md)
- [A resume that waited for a pause undid a later cancel](waiting-resume-undid-a-later-cancel.md)
- [A wrong clock chose between a stop and a resume in silence](wrong-clock-chose-an-order.md)

## The toolkit and the analysis

- [A run's dumps were analysed with a guessed time, or refused](a-runs-dumps-were-analysed-with-guessed-times.md)
- [Added vacuum gave phantom vacancies](added-vacuum-gives-phantom-vacancies.md)
- [`analyse` left out pending and lost snapshots in silence](analyse-left-out-pending-snapshots.md)
- [`analyse` obeyed a function's requests](analyse-obeyed-a-functions-requests.md)
- [Atoms that skipped `save_atoms` were measured wrongly](atoms-that-skip-save-atoms.md)
- [Under `fix deform`, neighbour computes of atoms at a periodic face differ from serial LAMMPS's](centrosymmetry-at-a-face-under-tension.md)
- [On one node, `centrosymmetry` was NaN at the defects of a wide lattice](centrosymmetry-is-nan-in-a-wide-lattice.md)
- [A few atoms had another structure than in OVITO](diamond-differs-from-ovito.md)
- [Far slip shrank the strain](far-slip-shrinks-the-strain.md)
- [The new reference lacked atoms that a script removed within its first step](first-reference-loses-deleted-atoms.md)
- [A dump of a two-dimensional run had no neighbours](flat-dump-has-no-neighbours.md)
- [A function with a period could not be steered off](function-with-a-period-not-steered-off.md)
- [Strain and vacancies saw gaps where there were none](gaps-are-seen-where-there-are-none.md)
- [A flat sheet had false defects where tiles meet](graphene-has-defects-at-the-cuts.md)
- [A small inclusion made most of a crystal `other`](inclusion-hides-the-crystal.md)
- [In `si` and `nano` units a gas was one cluster, and structures were missing](lengths-ignore-the-units.md)
- [A reference of 0.9.1 hid a slip by a whole side](old-reference-hides-a-slip.md)
- [A simulation's own array `starts` stopped the run](own-array-named-starts.md)
- [A rank hung if its parent had used OVITO](rank-hangs-on-ovitos-exit-handler.md)
- [g(r) used another volume in an open box](rdf-uses-another-volume-in-open-boxes.md)
- [Reductions of positions, and thresholds on them, differed from LAMMPS's](reduce-of-wrapped-positions.md)
- [Strain and vacancies left out the first step](reference-is-taken-after-the-first-step.md)
- [`render` drew grey atoms for stresses that a snapshot lacked](render-draws-missing-stresses.md)
- [`render` made nothing if a replica had ended early](render-fails-when-a-replica-ends-early.md)
- [`render` did not find the modules beside a run file](render-misses-own-modules.md)
- [`render` overwrote a run's frames](render-overwrites-frames.md)
- [`render` skipped measurements in silence](render-skips-measurements.md)
- [A reset of image flags made the strain forget earlier slip](reset-flags-forget-earlier-slip.md)
- [`save_atoms` lost atoms in a program without `neighbours`](save-atoms-drops-migrating-atoms.md)
- [A small shear of a tall box counts as a flip](shear-of-a-tall-box-counts-as-a-flip.md)
- [A sheet between `s` faces had no neighbours, and a slab's export had too much room](sheet-between-open-faces.md)
- [A single sheet got numbers for its strain and its surface](sheet-gets-strain-and-surface.md)
- [Slip in a tall box was taken for a flip](slip-is-taken-for-a-flip.md)
- [Three small differences from OVITO did not come again](small-differences-from-ovito.md)
- [Partitions disagreed about the neighbour distance](stale-first-shell.md)
- [Steering to `mass` gave NaN for a script's spheres](steered-masses-of-spheres-are-nan.md)
- [In two dimensions, strain counted an atom's images along z](strain-in-a-plane-counts-images.md)
- [An element that the input lacked shifted the types](toolkit-absent-element-shifts-types.md)
- [The toolkit dropped atoms outside a file's box](toolkit-drops-atoms-outside-open-box.md)
- [The toolkit forgot the images of an atom that a neighbour had](toolkit-forgets-images-across-cells.md)
- [The block `first shell` stopped toolkit programs that loop over `step.names`](toolkit-gap-among-the-names.md)
- [The toolkit divided ASE's momenta by a mass of 1](toolkit-momenta-give-wrong-velocities.md)
- [`save_atoms` forgot image flags and types](toolkit-msd-without-images.md)
- [The toolkit measured every metal with 3.2 Å](toolkit-neighbour-distance-is-fixed.md)
- [An own array named `energy` was replaced by other numbers](toolkit-own-array-is-shadowed.md)
- [The toolkit made up velocities](toolkit-reads-cut-file-at-rest.md)
- [In a simulation of one's own, strain and vacancies left out the first step](toolkit-reference-lacks-the-first-step.md)
- [The manual offered `render` for a simulation of one's own](toolkit-snapshot-cannot-be-rendered.md)
- [The toolkit swapped an XYZ file's elements](toolkit-swaps-elements.md)
- [`make_system` took a dict's keys for masses](toolkit-takes-type-numbers-for-masses.md)
- [`save_atoms` turned every own array into floats](toolkit-turns-integers-into-floats.md)
- [A `total` lost atoms at the longest `reach`](total-drops-atoms-at-full-reach.md)
- [Users' functions were tested too little](total-is-tested-along-one-axis.md)
- [A `total` of tiny numbers, or of no atoms, passed for a sum](total-of-tiny-numbers-is-not-tested.md)
- [A maximum over a solute passed for a sum](total-takes-maximum-for-a-sum.md)
- [The ray tracer wrote past the end of its patches](tracer-writes-past-its-patches.md)
