# Rolling upgrades

## The problem

A release was [one checksum of all source](upgrades.md#nodes-of-another-release), so the leader refused a node that differed by a comment. Every fix needed a stop of the whole cluster.

## The design

A release's name now has two more checksums.

- **Messages:** `protocol/` and `net/`. Releases form one cluster if they agree in this, and in the first two numbers of the version. The checksum misses a change of meaning, so that needs a new second number.
- **Engine:** all but a short list of what cannot touch a result, such as the controller and the vault. A new folder therefore counts until somebody lists it. Halos and the board's frames have no schema, but pass only between nodes of one engine.

A record names the engine with which its run started or resumed. The queue bars all other nodes from its tasks, and such a node would not load the program either. They still store its copies. A new run gets the newest version that is in service.

| Option | Outcome |
|---|---|
| A protocol number | It has been forgotten before. Not built. |
| Only `apps/` counts as physics | The order of sums lies in `model/` and `board/`. Not built. |
| A run waits for a resume | Up to 0.9.2, so that its physics never changed without somebody's word. It shrank to one node and then stood still, and the resume checked nothing more than a recovery does. The upgrade is that word. |
| It changes over at the first new node | It would shrink to that node, and a trial of one host would take every run along. Not built. |
| It changes over once the new engine has more cores | It never has less than half of the cluster. Hosts that are off count for their old engine, or a dead rack would hand the runs to a trial host. **Chosen.** |
| It waits even after all nodes were off together | A Slurm job that was killed, and submitted again after an upgrade, would wait for ever. Such a run goes on, as it always did. |

So a fix to the controller, the vault or the commands rolls through without a recovery. Any other release splits the cluster in two.
0.7.0 speaks differently, so the step from there needs a stop.

## The rules in full

- A host loads no program between its upgrade and its restart. A new run gets the newest release.
- A run keeps to nodes with the same last checksum until the new one has more cores, counting hosts that are off unless they are drained. It then goes over in one recovery, at a step that `run.json` names.
- It goes back to an earlier version only when it is resumed, or all its nodes restart together.
