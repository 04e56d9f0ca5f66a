# Steering

## The problem

Another camera needed a stop and a resume, about 8 s for a small run, and began at whichever step the stop had reached. The steps before an event could be drawn only if all had been kept.

## Where a change lives

It is an entry in the run's spec: a step, and a JSON patch. The lag limit already gives the needed order. No node opens step s before it has a record that publishes s − 4.
So a change for a step beyond `published + 4` is in every record with which any node can analyse that step. That takes no barrier and no message to nodes.
The settings in force go into each request to unfold, and into the key by which a graph is reused. Checkpoints have the spec, and so the steering.

The register of orders has the version of the last change, and it ranks records as that of a resume does. A restored ledger thus takes a node's record even if no step has passed.

| Option | Outcome |
|---|---|
| A resume with a new bundle, done for the user | It is a stop, and loads the program again on every node. Not built. |
| Count a change as a resume in the register | It needs no new field, but a restored ledger would then wake a paused run. Not built. |
| Let each node refuse bad settings when their step comes | A change for a far step would be refused hours later. Not built. |
| Have a node's worker check a change | The best for a large bundle or an administrator, but it needs new messages, and a stopped run has no worker. Not built. |
| **The client loads the run's bundle, and asks it** | Chosen. The command takes 1.6 s for a small run of `md`. It runs the owner's code, so an administrator must say `--trust`. |

A stopped run takes a change from its first unpublished step, or nobody could take back a change at which it fails. What the old attempt had analysed beyond that is thrown away, as with a changed program.
At first, such results were published after all if both copies of their snapshot were then lost: a test got three steps with the old settings.
The record now notes from which step the stopped attempt's results are outdated. Waiting for the search of the disks would need no field, but a run that was at rest is never searched.
Moving the change to a later step would keep those results, and break the word of the command. A record that was rebuilt after the loss of a ledger cannot be steered until its disks are searched.

The first trials beyond one run found three more faults. A second checkpoint of a stopped run reused the first, and so lacked a change made in between.
Only the fetching process wrote `steering.json`, so a Slurm job that was killed at once left its successor without a confirmed change. The members of a local sweep named no access file to steer them by.

## Ending

When result n is published, steps up to n + 3 may be saved, and each saved step must be published. Ending at n + 3 looks right, but a gang that replays would learn too late that it must save its state there.
So the last step is n + 4, the first that waits for result n. The spec remembers its former length, so that a resume in between does not undo the end.

## Keeping earlier snapshots

| Option | Outcome |
|---|---|
| Publish them as files | A result holds 512 MiB. Not built. |
| Carry the last pieces, and store them on request | Memory for each, and copies of older generations pass the fence. Not built. |
| **Keep every snapshot, and delete those that no result can ask for any more** | Chosen. Repair, draining and fetching work as they did. Each snapshot is written twice more, and a gang saves every step. |

The first client took the requested steps from its last status, and missed some: results come from the keepers, ahead of any status. It now looks at the result, and then asks the leader.
