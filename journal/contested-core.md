# Who wins a contested core

## The problem

At first each program ran on the share that its cost had earned, and lent the rest (`v0.1.0`). Analysis of step
n and simulation of step n + 1 then end together. So at the step's barrier, and in every halo wait under skew,
no node has anything to fill the gap with. We saw it as 0.9 of 16 cores idle on the Zipf load, and as 1,260
tasks shipped in a drift that is even across nodes.

## Options

"Young" is the share of its cores that analysis lends while it is at most one step behind. "Due" is the share
that it takes from the simulation after that. Sleeping tasks, one run each on a busy machine, where wake-ups
capped everything near 0.89, so read differences only. Efficiency, and median latency in steps:

| Young, due | drift | hot spot | Zipf | slow node | tasks shipped in the drift |
|---|---|---|---|---|---|
| 0, 0 | 0.888, 0.5 | 0.883, 0.6 | 0.878, 0.9 | 0.895, 0.5 | 1,260 |
| 1, 0 (simulation first) | 0.888, 1.9 | 0.887, 1.3 | 0.920, 1.5 | 0.917, 1.9 | 12 |
| 1, 1 | 0.881, 1.3 | 0.883, 1.0 | 0.912, 1.2 | 0.898, 1.4 | 67 |
| 0.5, 0.5 | 0.888, 1.5 | 0.887, 1.1 | 0.918, 1.2 | 0.924, 1.5 | 124 |

With burning tasks on 4 × 4 cores, (0.5, 1) took Zipf from 0.851 to 0.885 and halved the bytes shipped under a
hot spot. Even load's latency went from 0.8 to 1.3 steps. (0.3, 0.5) gave the same throughput at 1.46 steps, too
near the goal of 1.5.

## First choice: always keep a reserve

(0.5, 1), in f3422a0. The loser is its parent. A trace then showed hot nodes running their due analysis while
thieves waited for halos, so due analysis takes no extra cores while other nodes are helping.

The price is latency: on the drift the median rose from 0.31 s to 0.78 s. The p99 fell from 1.7 s to 1.2 s.

## Second choice: a reserve only after waste

In a trace of even load, a result came 0.80 s after its step. Of that, 0.77 s passed before its last analysis task ended, and
publishing took 0.03 s. The analysis crept along on one core for the whole next step, and no core was waiting for it.

Keeping less back cannot help, because a result waits for its last task. So the decision is yes or no. One quick run each, on
seed 1, with efficiency and median latency in seconds:

| | `drift` | `even` | `flip-5` | `spot` | `slow` | `zipf` | Ring, 1 ms |
|---|---|---|---|---|---|---|---|
| Always a reserve | 0.947, 0.67 | 0.956, 0.73 | 0.954, 0.69 | 0.927, 0.60 | 0.930, 0.84 | 0.940, 0.69 | 0.860, 0.79 |
| No loans, as in 0.1.0 | 0.951, 0.38 | 0.962, 0.34 | 0.957, 0.36 | 0.927, 0.29 | 0.885, 0.29 | 0.927, 0.55 | 0.859, 1.35 |
| Never a reserve: the oldest step first (5b987f7) | 0.950, 0.29 | 0.954, 0.28 | 0.949, 0.17 | 0.920, 0.38 | 0.890, 0.46 | 0.917, 0.44 | 0.865, 0.17 |
| The same, even while others help | 0.946, 0.24 | 0.954, 0.27 | 0.950, 0.30 | 0.923, 0.24 | 0.890, 0.35 | 0.912, 0.37 | 0.867, 0.17 |
| The same, but a reserve while others help | 0.954, 0.30 | 0.956, 0.28 | 0.947, 0.31 | 0.920, 0.42 | 0.895, 0.56 | 0.917, 0.55 | 0.862, 0.18 |

A reserve pays only under skew. In 77cedcb, a node keeps one for 24 steps once its idle cores, and a twentieth of its shipped tasks,
have added up beyond 1.5% a step. Otherwise a simulated step's analysis borrows half of the simulation's cores.

Full runs on seeds 9 to 11, which nothing was tuned on, in turns. Median (worst) efficiency; the median latency, and the worst p99:

| Workload | Always a reserve | A reserve after waste | Never a reserve |
|---|---|---|---|
| `drift` | 0.962 (0.951); 0.74, 1.21 | 0.966 (0.959); 0.37, 1.14 | |
| `even` | 0.962 (0.960); 0.76, 0.80 | 0.965 (0.963); 0.36, 0.71 | |
| `flip-5` | 0.962 (0.959); 0.73, 1.27 | 0.966 (0.963); 0.25, 0.78 | |
| Ring, 1 ms, 4 × 6 | 0.868 (0.844); 0.79, 0.84 | 0.870 (0.855); 0.24, 0.78 | |
| 26 neighbours, 5 ms, 4 × 6, quick | 0.870 (0.859); 0.73, 0.78 | 0.865 (0.857); 0.73, 0.76 | |
| `spot` | 0.935 (0.917); 0.61, 1.14 | 0.939 (0.929); 0.56, 1.04 | |
| `zipf` | 0.944 (0.941); 0.69, 1.06 | 0.951 (0.942); 0.69, 1.04 | |
| `slow` | 0.946 (0.937); 0.96, 1.35 | 0.939 (0.930); 0.93, 1.35 | 0.924 (0.923); 0.50, 0.79 |

Digests were equal. What it costs:

- `slow` lost 0.3 to 0.7 points on every seed, presumably in the steps before the reserve begins.
- With only four partitions a node (seed 11), the steady loads lost 0.3 to 0.8 points, and `even` shipped 422 MB in place of 10.
  The grid lost 1.8 points on that seed, and nothing on the others.
- Under skew, results are as late as before. Never keeping a reserve would halve that on `slow`, for 1.5 points.

Wrong guesses:

- Counting the waits that a reserve fills. They came to 24% of the cores on the drift, where a reserve gains nothing, so it never ended.
- Counting a shipped task as a quarter of an idle core. Nodes that decide differently ship to each other, so even load had a reserve in
  a third to two thirds of its steps.
- Ending the reserve as soon as the allowance had paid off the waste. The grid then did without in a fifth to a third of its steps, and lost
  1.5 to 2 points.

## Third change: the oldest step first after a recovery

With steps of 15 to 20 s on nodes of 2, 2, 2, 1 and 1 cores, a recording once showed no result for 47.7 s after a heal. A node that
others helped lent its analysis nothing, however far behind that was. On one core the analysis owns none, so it waited for the lag limit.

We reproduced it in the simulation with steps of 15 s: 40 cuts of 3 to 20 s for each cluster, on even loads and hot spots. Seconds from
the heal to the next result, as median (worst):

| | 2, 2, 2, 1, 1 cores | 6 × 2 cores |
|---|---|---|
| 0.2.0 | 17.9 (36.8) | 15.9 (27.0) |
| Two steps behind goes first, also while others help | 15.1 (26.8) | 15.5 (28.4) |
| Also: after a recovery, one step behind goes first, until a result is out | 10.0 (22.6) | 12.5 (20.0) |

The second row looked like enough, and was not. With cuts that end just as the recovery begins, 3 of 16 still took over 30 s. Our
explanation: every attempt begins with a reserve, which puts a whole second simulation step before the first result. With the third row
the worst of 64 such cuts took 19.6 s. The second rule changed the time for 30 steps without faults by at most 0.4%, on even, hot
and slow clusters. The third applies for one step after a recovery or a resume.

A step that is simulated and analysed again takes its full length, so no order can keep this promise for steps near 30 s.

## What did not work

Giving a slow node's cores to its analysis first, so that thieves get the simulation: idle cores went from 0.29
to 0.24 of 16, which is within noise. It was not kept.

A trace of the demo showed 50 ms tiles holding all of a node's cores while 3 ms timesteps waited on every node. Keeping
tasks five times as long as the simulation's off its cores changed nothing (6.0 against 6.1 of 16 cores idle): the
analysis then falls due, and takes them anyway. That run is bound by the latency of its halo rounds.
