# The control law

## The problem

The lab's controller chased global lag with stale reports. It moved thousands of cores every 200 ms, and one
slow node took the analysis cores of all the others.

## Options

| Signal | Verdict |
|---|---|
| Global lag | Reproduced in `benchmarks/control`: at 512 × 32 it moves 13.3% of all cores each second |
| Each program's rate | No signal: under a lag limit the two rates are equal, whatever the split |
| The last whole step's cost | Not built. In a model made before this code it scored 0.68 when costs flip, below a static split's 0.86 |
| **The cost of the step under way, on that node** | Chosen |

A node knows a step's task count as soon as it unfolds, and each kind's duration after a few completions. So a
jump shows within the step. A program's own markers replace that estimate where tasks are few and long.
No input comes from another node, so neither failure can happen by construction.

## Two laws, not one

With lending, a wrong split wastes nothing, so the law only keeps results fresh: it corrects for lag above 1.5
steps, and has a wide dead band. Without lending, 6 cores cannot split 5:3. There the lag is the buffer: the law
rounds down above a lag of 2.6 and up below 1.8, which keeps both programs supplied. Alone, that gave 0.90 on
the drift (3 × 5 cores, one run).

## A real scene against every fixed split

In `examples/md/boiling.toml` a liquid film is watched from afar, and then from close by as it boils away. A step's simulation falls from about 2 core-seconds to 0.5, and only then
does its analysis rise tenfold. We built the scene to have that contrast, so it shows what moving cores can gain, and not what is usual.
These are the seconds on 2 × 8 cores, in four rounds, with the machine's other 16 CPUs busy. Within each group of runs on one cluster, the energies were equal.

| Policy | Round 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| `auto` | 11.8 | 15.3 | 11.6 | 12.5 |
| `lend` | 14.4 | 11.1 | 12.1 | 12.2 |
| `auto:no-grants` | | 12.3 | 13.2 | 24.4 |
| `grants` | 16.5 | | | |
| `turns` | 20.7 | | | |
| `static:4` | 17.0 | 19.9 | 19.3 | 20.6 |
| `static:3` | 17.7 | 20.4 | 21.5 | 20.0 |
| `static:1`, `2`, `5`, `6`, `7` | 45.5, 24.0, 18.8, 23.7, 37.8 | | | |
| The best fixed split ÷ `auto` | 1.45 | 1.31 | 1.67 | 1.60 |

**Grants gain nothing over lending alone here.** The medians are 12.1 s and 12.2 s, and the rounds scatter by more than any difference. We did not find the cause of the one run of 24.4 s.
Grants without lending came level with the best fixed split, in their one run. They follow the costs, but a core that waits between two halo rounds stays idle, and lending fills exactly those waits.
What grants still decide is who wins a core that both programs want, and how runs share a node.

A first version of the scene boiled under a Langevin thermostat with strong damping. Its friction kept the film from expanding, so the simulation's cost hardly fell.

## Wrong guesses

- A dead band of 5% of a node looked ample. At 512 × 32 with ±15% noise it moved 0.50% of cores a second, exactly
  the limit. 7% gives 0.10%, and smoothing twice as hard 0.22%, with the same steps published. We took 7%.
- A program that had not yet finished a task was costed at a default of 20 ms. The first grants overshot, and
  moved 10,000 cores for nothing. Such a program now reports no cost, and the law waits.
- We expected grants to matter for throughput under `auto`. Lending does that work; `docs/reference/performance.md` has
  the runs with each loop off.

## Who wins a core

Under `auto`, a node shifts the granted split according to how many steps it has simulated and not yet analysed.

| The node's analysis is | What the node does |
|---|---|
| not behind | It lends half of the analysis's cores to the simulation. |
| one step behind | It lends half of the simulation's cores to the analysis, so that the result comes soon. If other nodes are running some of its tasks, it keeps the granted split instead. |
| one step behind, on a node whose cores have lately been idle or that has shipped many tasks | It lends half of the analysis's cores to the simulation. The analysis that is left over then fills the waits of the next step's simulation. |
| two steps behind; or one step behind, with no result since the last recovery, within 30 s of a heal, or for 3 s longer than in the step before | It gives the analysis first call on every core. |
