# Suspending a task for a more urgent one

## The problem

With tasks of over 10 s in both programs, the first result after a heal took up to 53 s. The simulation's timeline showed why. A survivor took over the lost partition while both its cores had long tasks from before the recovery.
Even the unfolding of the lost step waited 10 s for a core, so the healed node had no task to take. One of those long tasks was a simulation's, of a step that the result did not need.

## Options

| Option | Outcome |
|---|---|
| Kill the task of the later step | It works for tasks with threads too. But a recovery would again cost [costly tasks](cheaper-recovery.md) their work, hours of it at worst. Users' tasks now get this, [up to 15 s](#only-bundled-tasks-are-suspended). |
| Suspend analysis tasks for simulation tasks, as first designed | It misses the case above, in which the task in the way is a simulation's. |
| **Suspend any long task of a later step, for a task that the overdue result needs** | Chosen. |

## The design

Every worker has a [gate](lending-cores.md). The agent shuts the task's gate, and hears when it sleeps, or that it cannot. Only then does the urgent task begin, on the core's second row and in a second worker.
So P4 needs no agreement between the two workers, and an urgent task never queues behind one that refuses. The suspended task goes on when no urgent one wants its core.

Of 56 simulated heals with tasks of 14 s and 12 s on all cores, none misses the 30 s. With other random draws two did, by a second, for two further reasons.

- The urgent task was one that the attempt before was still running, and it took the only core that could be had. Such a task now waits for the memo.
- The task that the result needed was ended after 6 s, and given to the healed node. Such a task now runs on, and the healed node repeats it as a check.

## Two nodes that heal at once

P5 wants each to finish a task of each program, and one task may be all that is left of the step. 12 of 80 such heals missed, for these reasons.

- A node that is cut off may miss every record that names it as away. It now concludes that from a gap in the revisions, and says so when it volunteers.
- Only owners were asked for work, although the other healed node had taken the task. Healed nodes now ask each other too.
- A healed owner whose tasks had all ended during the cut asked nobody. It now volunteers while it is idle.
- A healed owner gave away its only task, by a count of partitions. It now keeps one of each program until it has finished one, and shares it.
- A second node that asked for a share ended the first one's. A task may now have several.

## Only bundled tasks are suspended

0.10.0 suspended any task. One with threads or children was *frozen* with `SIGSTOP`, and *relieved* now and then, in case it held a lock. [Users' code noticed](bugs/suspension-changed-users-results.md) in five ways, each of which had a narrow remedy.

| Option | Outcome |
|---|---|
| Mend each way: stop parents first, drop `PYTHONUNBUFFERED`, repeat a task that raises after a stop | A time limit that is caught, or a short write that is ignored, still gives another answer in silence. Not built. |
| A cgroup's freezer, or `ptrace` | A parent does not see it, but writes are still cut short and clocks run on. It also needs rights that an account may lack. Not built. |
| Suspend nothing | The script of the main job would lose the 12% of [lending](lending-cores.md). |
| Tell by the pickle of each call whether it names a user's code | It needs a list of harmless libraries, and a user's `analyse` would still run as a guest. Not built. |
| **A task is bundled if Lockstep's own function has declared it, and it wraps no function of a user's** | Chosen. The graph records that, and it travels with a shipped call. |

Workers on a shift take tasks without the agent, so a user's function within a bundled analysis stays off the board. A steered step may load a user's file, so its unfolding is no guest either.
A user's own `analyse` counts as the user's with all its tasks, also the toolkit's. Freezing single tasks and relief are gone, since no bundled task takes a lock. One with threads, as OVITO's, keeps its core.

**For an overdue result,** a task that cannot be suspended is ended, if it has run for under the 15 s that P5 covers. Its core goes straight to the urgent task, and it does not begin again before that result. The simulated heals with tasks of 14 s and 12 s all keep the 30 s in this way too, since [the step's own analysis makes way](bugs/a-lost-step-waited-behind-its-own-analysis.md) for the unfolding of a lost partition.

**For another run,** all of a run's processes still stand still, since a hung task must not keep its cores.

| Option | Outcome |
|---|---|
| Go on afterwards, if the task had no child and was in no system call | Its clock has still jumped by 30 s. |
| End the task, and spare the next try for twice as long | A hung task on a single core would leave the other run 30 s in 60, 120, 240 and so on. |
| Let it go on, drop its outputs, and repeat it unfrozen | A hung task takes turns as before. But a task of hours would always run twice, even where its run keeps cores of its own. |
| **End it the first time, and do the last if its step is frozen again** | Chosen. On a node with cores for both runs, the first time is the only one. |

On one shared core, a task of 100 s thus costs 230 s. A gang's turn counts as a user's code, and is repeated by a recovery. Nothing of a user's is frozen before it has run for 30 s.

**The cost.** `python -m benchmarks.main_job script:auto file:auto --shape 2 2 --phase-steps 2 --timesteps 250 --pixels 400000` ran in turn with 0.10.0, on four cores of a crowded host. All of its tasks are bundled, so it lends as before.

| Steps an hour | 0.10.0 | Only bundled tasks |
|---|---|---|
| The script | 1,087, 1,064, 1,063 | 1,064, 1,208, 1,106 |
| The run file | 1,288, 1,179, 1,329 | 1,141, 1,245, 1,187 |

The ranges overlap, so these runs cannot show a difference of under a tenth. The useful share was 0.85 to 0.88, and is 0.86 to 0.89.
A user's own analysis loses the ranks' waits. In the simulation, with 2 s of the ranks' work and 0.8 s of analysis, a step takes 2.95 s in place of 2.79 if they wait for 5% of the time, 3.06 for 2.82 at 20%, and 3.85 for 3.01 at a third.

## The simulation takes its cores back

With tasks of 0.5 s, a round of the simulation has 42 tasks for 32 cores. The analysis fills the rest of the second wave, and is still there when the next round begins, so a step took seven waves for six of work.
Now a ready task of the simulation suspends one of the analysis, while the simulation has less than its share. These are simulated efficiencies over 16 steps, one seed each, on 32 nodes (16 for the even load):

| Rule | Even | Slow nodes | A hot spot | Drift |
|---|---|---|---|---|
| None | 0.823 | 0.839 | 0.893 | 0.953 |
| Any ready task of the simulation suspends | | 0.857 | 0.922 | 0.956 |
| Up to its share, and brief tasks always | | 0.861 | 0.930 | 0.963 |

On 16 nodes, three narrower rules gave these, with the mean seconds from a saved step to its result:

| Rule | Even | Slow nodes | A hot spot |
|---|---|---|---|
| None | 0.823, 1.9 | 0.842, 1.9 | 0.875, 2.1 |
| **Up to its share, while the analysis is not yet due** | 0.877, 3.1 | 0.873, 3.5 | 0.901, 3.5 |
| Also when it is due | The same | The same | The same |
| Never a task that another node has shipped | 0.877, 3.1 | 0.870, 3.3 | 0.890, 2.9 |

On 1,000 nodes over ten steps, with the 32 peers too, a hot spot rose from 0.78 to 0.87, and slow nodes from 0.78 to 0.80. Probing idle nodes before a run changed nothing in the simulation, so it was left out.

So results come about 0.4 steps later. A run that shares its node suspends nothing, since a host keeps the core from other runs.

**A wrong alarm.** Eight shapes with one round a step seemed to lose up to 0.055 over 16 steps. A result that slips by a step shifts so short a window by 6%. Over 64 steps they ranged from a loss of 0.008 to a gain of 0.044. That gain was a lucky draw: six other seeds of its shape took 0.94 to 1.04 times as long. So the rule pays with several rounds a step, and is neutral with one.

## Open

- A suspended task stays on its core, even if another falls idle.
- **More nodes may return than a gang has ranks.** Three nodes cannot each compute a step of 13 s of one rank within 30 s. Only twin gangs that repeat each other's work could do that, and their ranks would write the same files twice. Not built.
