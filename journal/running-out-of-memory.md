# Running out of memory

## The problem

A tester's task took all of a host's memory. The kernel killed the host's supervisor, which took the host down, and the run had not failed after 189 s.

Workers already had the highest `oom_score_adj`. But blocks lie in shared memory, which killing a worker does not free, and the next victim was whichever service happened to be largest.
A task also had four tries on each of two machines, and each try must fill the memory again.

## Options

| Option | Outcome |
|---|---|
| A cgroup for each run | It needs root or a delegation, and Slurm owns the job's. Not built. |
| The agent watches free memory, and kills first, as Ray does | It duplicates the kernel's choice, and loses the race against a fast allocation. Not built. |
| Try a killed task again alone on its node | It would tell one greedy task from too many at once, and save the latter. It idles the node meanwhile. Not built. |
| Scores in tiers: user code, agent, vault, the rest | The agent holds the blocks, so its death frees them, and the supervisor starts it again. **Chosen.** |
| Fewer tries after a kill that the kernel's counter explains | Two on each machine, with none on a peer. The counter is the whole machine's, so a stranger's death within 10 s can cost a killed task two of its four tries. **Chosen.** |

## Not measured

The tests check the scores of real processes, and the tries in the simulation. None has met the kernel's own killer, which needs a memory cgroup.

## Holding back

If a task is refused memory although the simulation already runs fewer steps ahead, the run recovers and holds back further, until it stops. Partitions move to a node only while it can hold six snapshots and carried states of them, and a run gives up no node whose memory it needs.
