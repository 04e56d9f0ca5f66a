# Batch jobs that can be killed at any moment

## The problem

Under Slurm, both copies of a step are on disks that go with the job. Release 0.2.0 wrote one checkpoint, before the time limit.
A preempted job therefore lost everything since its start. The same command then failed, because the output folder was ahead of
the checkpoint, or belonged to a run that no longer existed. A requeued job found its old disks, and ran the old run beside the new one.

## Copying a step while the run goes on

A checkpoint needs one step's pieces and carried state. Nodes delete those seconds later, and a copy takes longer than that.

| Option | Verdict |
|---|---|
| Pause, copy and resume | The copy takes about 6 s for 1.5 GB, a pause drains up to four steps, and a resume is a recovery. Not built. |
| Each vault pins the step for as long as a client asks | The client must reach 512 vaults before any of them deletes the step, so it has to guess a future one. A restart forgets the pin. Not built. |
| The run's record names one held step | Chosen. One ledger write picks the last saved step, which no node can have deleted, and reaches every vault in order with the records that would delete it. |

Only the pruning of files looks at the hold. Inventories and recovery still treat the copy as obsolete, so no promise depends on it.
A client that dies leaves one step held until the next checkpoint or stop. That could starve a run on a tight disk, so a vault that is short of space ignores the hold.

Six runs on 2 × 16 busy cores, with 1.5 GB a step and four steps to a window:

| | | | | | | |
|---|---|---|---|---|---|---|
| The checkpoint took, s | 11.39 | 5.76 | 5.46 | 6.16 | 5.62 | 6.09 |
| The run was delayed by, s | 0.64 | 0.09 | 0.13 | 0.29 | 0.09 | 0.18 |

The writer used 3 core-seconds (7 in the first run, on a fresh disk). On 2 × 1 cores with 0.1 GB, a checkpoint took 0.9 s and delayed the run by 0.53 s.

**The period** is 100 times the last checkpoint's duration, between 1 and 10 minutes. A fixed 10 minutes would meet the goal too, but a small job
would lose ten minutes of work to save a second. Below the upper limit, the cost stays under 1% even if a checkpoint stopped the whole cluster.

**Many partitions** make many files. With 4,096 partitions a checkpoint took 11 to 19 s on a busy disk, as each of its 8,192 files had a draft,
a rename and two fsyncs. The folder is a draft already, so one fsync does: 6 to 8 s. One file for each node would be better on Lustre, and needs a new format.

**Not solved:** with 1.5 GB a node, 512 nodes make 768 GB. That passes through one host, and a resume uploads it to two.
Hosts would have to write and read their own pieces, and a new run would have to start from copies that are spread over all nodes.

## Steps that are computed again

The output folder is usually ahead of the checkpoint. Keeping its lines where the new ones have the same hashes would spare exact programs a duplicate.
But the folder would then hold a future that the new run has yet to confirm, and there would be two paths to test. So later steps are always moved aside.

The move is committed by one rename, and finished by whoever next opens the folder. Files are found by the step in their names, not by the seals,
because a crash can leave files whose seal was never written. A plain `fetch` never moves anything for a checkpoint: repeating an old command
from the shell's history must not take a folder back. Only the job and `submit --from --out` do, after comparing the checkpoint's hash with the folder's.

## Taking over a killed job's copies

A killed job leaves saved steps on its hosts, and a requeue often gets the same hosts. The next job used to delete them, and simulated up to 15 minutes again.

| Option | Verdict |
|---|---|
| Read the disks, and build a checkpoint without a cluster | It would be a second copy of the recovery's search. Not built. |
| Start on the old disks, and let the same run go on | It saves one start and one upload. But a host that missed a job would then hold an old state of the current run, and giving up on the absent hosts could fork it. Drains would also outlive their job. Not built. |
| Start on the old disks, write a checkpoint, and go on with a new run | Chosen. There stays one way to go on, and an old disk can only hold a run that has ended. |

The takeover has new keys and an empty ledger, so processes of the old job cannot join it. Its results count only if their hashes follow from the output folder's.
In one trial, the other hosts had worked on for 40 s after the first host lost power, and the takeover published those steps too: 89 more than the folder had.

## Losing the first host

**A wrong guess:** that Slurm requeues a job whose batch host fails. With `--no-kill` it only takes the host out, and the job idles until its time limit.
The tests had three `slurmd` on one host, where no host can die. They now give each host its own namespaces.

| Option | Verdict |
|---|---|
| Drop `--no-kill` | Any one of 512 hosts would then send the job back to the queue. |
| `strigger` | Only Slurm's own user may set triggers. |
| Another host takes over the script's work | Slurm would signal a script that is gone, and nothing could give the job its exit status. Not built. |
| Two other hosts ask Slurm every 20 s, and requeue the job | Chosen. They start before anything else, and no timeout of ours decides. |

A live host that is set DOWN behaves differently: Slurm kills the script, and the job has failed 80 ms later. The sentinels get SIGTERM then, and can still requeue it.
To tell that from any other SIGKILL they first asked `sinfo`, which `PrivateData=nodes` refuses. The job's own details show as well that the host has left it.

A host that is cut off or frozen keeps the output folder's lock, and every queued job failed on it. The next job first asks Slurm whether the holder has ended. Then:

| Option | Verdict |
|---|---|
| Break the lock | Unsafe: a writer that wakes cuts `results.jsonl` back to its own cursor. |
| Leave a notice on which the holder exits | Built first. A frozen host never reads it, so the chain of jobs stopped until someone rebooted that host. |
| A lease that the writer checks | It can freeze between the check and the write. |
| Write through a symbolic link that the next job removes, and copy the files that may be open | Chosen. The file system refuses the old writer, wherever it was stopped. The copies cost one pass over the lines, after a kill only. |

## The grace time, and the time limit

At the start of a grace time Slurm sends SIGTERM to every process of every step, and not to the script. Making etcd and all workers immune would have changed how every cluster stops.
Instead the job launches its step again whenever it ends, which also mends a launch that Slurm aborts because one host has died. With a `GraceTime` of 40 s, the job
was back in the queue after 15 s, with no step lost.

The script used to ask for a signal 300 s before the limit, which ended a five-minute job at once. The job cannot tell that signal from a user's, so it now asks Slurm for its limit instead.

## The job is a Python command

The shell script would have needed a timer, a fallback to the older checkpoint, and a watch for lost hosts. As `lockstep cluster job`,
those have types and tests, and reach users with an upgrade, which a script that they copied never does.

**A wrong guess:** that a job need only tolerate `srun`'s errors to outlast a failed host. With real Slurm and two hosts, setting the leader's host to DOWN
hung the job until it was cancelled: the run rightly waited for an operator to drain that host, and a batch job has none. The alternative to a drain was to lose all steps
since the checkpoint. The first test had passed only because the other host led.

At first the job drained a silent host as soon as a step on it failed too. That let a timeout decide again: replayed in the simulation, a 30 s cut of one pair failed the run
while both copies were alive. The job now asks `squeue` which hosts it still has. The price is a wait of `SlurmdTimeout`, 300 s by default, and only when the run cannot go on without the host.

**Another:** the job looked for "one machine is left" in the statuses that it follows. Those have no placement, so the condition was never true. A test found that.

## Shared file systems

A list of names missed PanFS, Weka, DVS, GlusterFS, DAOS and more. Now each host leaves a mark, and then looks for the others' marks.
A mark counts only on the same device as the host's own data. That makes the relation mutual, so each host can delete its mark as soon as it has looked,
and two rounds do in place of three. Each round starts one step for each host, because Slurm refuses a whole step if one of its hosts is down.

## Slurm's variants

| Variant | What we do | Checked against |
|---|---|---|
| `PrivateData=nodes` | `scontrol show hostnames`, and each host reports its address | Slurm 22.05, whose `sinfo` is refused to a user |
| Before 22.05 | `--mem=0` on every step | The manual of 22.05's `srun`, under `--mem`. No older Slurm was run. |
| GPUs before 22.05 | `--gres=none` on the short steps, only if the job has GPUs | Linaro Forge's notes report errors about GRES specifications in 21.08.0 to 21.08.4, so it is not given always. Not run. |
| `OOMKillStep` | `--oom-kill-step=0` if `srun --help` lists it, and `SLURM_OOM_KILL_STEP=0` | The help text of a newer `srun`. No such Slurm was run. |

## The takeover's rules in full

If the next job's hosts have a copy of every piece of the snapshot, it *takes over*: it publishes every saved step, writes a checkpoint of the last, and goes on from there.
For that the earlier run makes a few more steps, with your program if you have changed it. A program that [cannot continue the run](../docs/reference/cli.md#stopping-and-resuming) is refused, as is one with fewer steps than are saved.
Earlier copies are deleted only once they are in a checkpoint, or the new run has taken over the output folder.

| The job finds | What it does |
|---|---|
| Its hosts lack the next result. | It computes that again from the saved step, and goes on unless the output folder has another. |
| They lack a piece, or their copies are out of date. | It goes back to the newest checkpoint. |
| A result or kept snapshot is lost. | It goes back only if that brings it back, or if an absent host may have it. A job that ends the run without it exits with 1. |
| One of its hosts does not answer. | It waits ten minutes. |
| A killed takeover has left two histories. | It keeps the one that fits the folder and has the other's saved steps, and says so. |
| The takeover fails otherwise. | It ends with an error, and the copies stay. |

### Copies on other hosts

A job that was not given the hosts with the copies replaces no saved step by another:

1. It requeues itself and asks Slurm for those hosts, once for each run. Lockstep's next requeue drops that wish, and so does `scontrol update JobId=JOBID ReqNodeList=`.
2. If it cannot ask, it computes again every step after the checkpoint that the earlier job published or saw saved, and compares their hashes. If there is no such step, it begins at the checkpoint before.
   If all are the same, as with `md`, it goes on, and trusts that any later saved steps repeat too.
3. If a step differs, or there is none to compare, it ends with an error that names those hosts.

It cannot ask under `--nodelist` or `--no-requeue`, or if it wants other memory, cores, features or devices than the earlier job. Nor can it if those hosts are down, excluded, hidden by `PrivateData`, outside its partition, or more than its own.

If two or more hosts, and at least half of the earlier job's, are absent, they may have gone on alone, so the job asks for them before any takeover. It never takes over that job's first host alone, nor hosts that the others went on without.

After an error, submit the job with `--nodelist`, or add `--give-up-copies`. It then goes back to the checkpoint whenever it cannot take over, even if that is because a simulation has blown up in its saved steps.

## What a job does about its site

| At the site | What Lockstep does |
|---|---|
| `PrivateData=nodes` | Each host reports the address from which it reaches the first host. |
| Slurm before 22.05 | It starts its job steps with `--mem=0`, which leaves the memory to other steps too. |
| Defaults such as `SRUN_OUTPUT` or `SLURM_EXACT` | Its commands and tasks inherit only those of Slurm's variables that name the site or the job, such as `SLURM_CONF`, `SLURM_NETWORK` and `SLURM_JOB_*`. |
| `OOMKillStep` | It turns that off for its own job step. |
| LAMMPS with Open MPI | It hides the job step from MPI, and starts [the ranks](../docs/reference/lammps.md#cores) itself. |
