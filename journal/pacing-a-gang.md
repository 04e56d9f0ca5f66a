# When a gang gives up cores, and when it pauses

## The problem

On 74 machines the same simulation took 14 s a step beside a light analysis, and 24 s beside a heavy one, although its ranks waited for over half of the time. On one machine, the longest gap between results had grown from 16 s to 21 s.

## What it was

**Not late loans,** which was our first guess. Behind a round trip of 20 ms, 98 loans in 100 ended within 0.3 ms, and turns were as long as without frames. The causes were these:

| Cause | How we knew |
|---|---|
| The analysis took cores from `md`. Its grant is a share of the *work*, and was set against waits that counted as a share of the *step*. With 1.4 s of simulation and 3.5 s of analysis in a step of 14 s, it so lacked a core or two. | On 64 machines one step had 9 musters for crews, of 0.5 s each. |
| A node held the fence until the analysis of two steps before had ended, so all nodes stood still for the busiest. | Pauses of 0.4 to 1.2 s after turns of 1.7 s |
| A task that cost more than was expected counted as overdue. The next turn then could not suspend any task on that node. | The simulation |
| A malleable turn's first core never had a guest of its own. | With three cores, that rank lent a tenth as much as the others. |
| A wait was a row of yields under 20 µs apart, but one look at a link takes 0.55 µs. | Counted on 8 nodes. A rank with three dozen links would never have lent. We did not see that on separate machines. |
| A task that outlasted its pause became a guest again, also in waits of a twentieth. That made the long gaps. | The simulation: such results came three steps late. |

## The rules

The fence before each turn adds up how much the ranks have waited, so all nodes decide alike.

| The ranks lend | Cores for the analysis | A pause |
|---|---|---|
| Over 0.4 of their time | None | Only at the lag limit |
| Less, and no task lasts a tenth of a turn | None | For the step before the last |
| Less, with longer tasks | Its share of the step, less what the waits give | The same |
| Nothing, as for a user's tasks | Its share of the step, waits included | For the last step if that share is no core, or else as above |

A malleable gang leaves their cores to tasks that outlast a pause, and begins a turn without the cores of long tasks that it cannot suspend.

## Options

| Option | Outcome |
|---|---|
| Skip the pause whenever the analysis's cost fits the waits | Built, as "Take no cores and hold no fence while the ranks' waits would do". That cost is far too low until a first analysis has ended, and a long task fits on paper but gets only one rank's waits. On one machine a result took 9.6 s with steps of 4 s. |
| **Skip it if the waits are over 0.4** | Chosen. It needs no estimate. The price: with more analysis than fits, results come up to three steps late, and not two. |
| Never leave cores beside guests | With tasks of 1 s on 2 × 8 cores, 22.8 to 24.2 s against 22.4 to 23.7. We kept cores for long tasks, which would leave most of a pause idle. |
| **None for short tasks** | Chosen. A share is a step old, so a cheaper analysis ended early and the next one late, which made a gap of 1.5 steps. Now results are steadily a step late. On 2 × 8 cores the longest gap fell from 6.0 and 5.9 s to 4.6 twice, with steps of up to 4 s. |
| Loans of up to 0.5 or 1 ms, in place of 0.2 | Turns took 1% and 4% longer, and results came 16% and 28% sooner, in one run each. A loan of 0.2 ms loses about 55 µs. Not taken. |
| Lend only after 150 or 300 µs, in place of 50 | `film` on 2 × 8 cores took 2.8 to 3.2 s against 2.7 and 2.9, and its results came twice as late. Not taken. |
| A user's tasks at idle priority, under the ranks | Not built. Two threads would be runnable on a core, which breaks P4, and a task's own time limit would [still run out](suspending-tasks.md#only-bundled-tasks-are-suspended). |

## Measured

**Behind a round trip of 20 ms,** on 4 × 3 cores, the main job's clouds ran for six steps of 100 timesteps, with 1.5 million pixels a core. The middle two were the scene. These are seconds after the first step, three times in turn:

| | Without these rules | With them | Without frames, once |
|---|---|---|---|
| Until the last step is simulated | 11.9, 11.8, 12.1 | 9.5, 9.5, 9.7 | 9.0 |
| Until its result | 13.0, 13.1, 13.3 | 12.0, 12.4, 12.0 | 9.2 |
| The longest gap between results | 3.0, 3.0, 3.0 | **4.3, 4.6, 4.5** | 2.0 |

So the analysis costs the simulation 6% in place of 32%. Part of that work has only moved behind the last step, and the scene's results wait longer.
With far more analysis than fits, one earlier pair of runs showed no gain: 18.4 s against 18.5.

**The main job on 2 × 16 cores,** with `--phase-steps 2`, ran three times in turn with and without these rules. The host was overloaded for the first two pairs (121 against 147 steps an hour, and 301 against 336), so only one pair counts:

| | Without | With |
|---|---|---|
| Steps an hour | 420 | 436 |
| Useful | 0.90 | 0.92 |
| Ranks wait | 0.08 | 0.04 |
| The longest gap, s | 17.4 | 15.5 |

The gain in steps lies within the noise. `static:13` and `static:14` made 348 and 317, once each and on a busier host, so 1.2 times the best split is not shown.

**A working folder.** On two nodes of one core, of which one waits, a task got loans in 4 to 9 of 21 steps, depending on which ranks wrote files. Now it gets them in 20, and the run takes 8.1 to 8.4 s in place of 9.7 to 10.4.
That gang mostly waits. One that waits less still runs long tasks in a pause that it makes for a round trip.

**A user's long tasks,** three of 3.5 s on one of two nodes, in the simulation: seven steps take 23.9 s in place of 29.7.

## What stands in the way

- **The agent shares the ranks' cores.** While an analysis runs, it takes 8% of a core, in about 60 bursts a second of over 0.5 ms (`perf record -e sched:sched_switch`, on 4 × 3 cores with a trace). Of 1,534 loans that lasted over 0.7 ms, the guest itself had overrun only 19.
  On 64 machines, rounds take 45 to 60 ms in place of 32 to 35 for the first seconds of a step, probably for that reason. A gang that mostly waits could leave the services one core, which costs 3% of its forces on 32 cores and 17% on 7. Not built.
- A user's analysis still gets no waits of a gang that is not malleable.
- A gang's turn that is frozen for another run still costs a recovery.

## The main job on 2 × 16 cores, with all speed-ups

be218629 and d92e225a took turns on a machine that ran nothing else. [The figures](../docs/reference/performance.md#the-main-job) include the cheaper frames. For 0.10.0 they were 339, 383 and 378 steps an hour, on another day.
`auto` made 1.24 times `static:13` and 1.65 times `static:14`, in one run each.

**Open.** An independent test of sharing noted, by reading, that `Division.width` leaves cores to a user's long tasks even in a turn whose cores cannot move, such as the last. They then never join it. That was not reproduced. The likely mend is to ask for `_following` there.
