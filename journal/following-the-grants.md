# A gang that follows the grants

## The problem

An elastic gang had all of a node's cores or none. It took turns with its analysis, so cores idled in each analysis's tail, and another share cost a launch.

## The design

A *malleable* gang has a rank for each core of a node. A rank that has ended the step sleeps, and may be given the same step again. So no call is new, and no fence is needed: other nodes only see a node's speed change.

| | The agent | The launcher | The rank |
|---|---|---|---|
| Leaving | sends `Recall` | sets `step.should_leave` | hands its work over, and ends the step |
| | frees the core on `Vacated` | sends that once the rank sleeps | |
| Joining | shuts the core's gate, and sends `Offer` | wakes a parked rank there | gets the step with `is_joining` |

- **The turn always [hosts](lending-cores.md),** and has the memory of every core's second row. So a core that it gives up can serve the analysis at once, whatever its ranks have saved.
- **How many cores.** The fence before a turn adds up the analysis's grants, less what the ranks' waits give it. Every node leaves that same share, and no more than it has tasks for. [Short tasks, and gangs that mostly wait,](pacing-a-gang.md#the-rules) get by without.
  A node with less analysis fills its share with other nodes' tasks, which gained 0.02 and 0.03 in two of the cases below. An analysis that is two steps behind gets a pause.
- **A wish must last** for 0.5% of a step, and 20 ms, since the queue between two kinds of tasks often runs dry for a moment.
- **A guest's core is recalled first.** If another core idles, the ranks take that instead, so the analysis's last tasks never wait for waits.
- **A rank that ends the step unasked** shows that the step is ending, and no more cores are offered.

## A guest on the first core

A turn's first core is never recalled. If the turn begins while the analysis has all cores, the task on that one stays a guest until the turn ends.
It still counted among the tasks for which cores are left, so another core idled for the whole turn. It no longer counts.
These are shares of the ideal speed in the simulation, over 20 steps of one seed:

| Nodes × cores, seconds of simulation and analysis, waits | Before | Now | If a turn also waited for one free core |
|---|---|---|---|
| 4 × 2, 4.8 and 0.1, none | 0.63 | 0.98 | 0.99 |
| 2 × 8, 4 and 2, 0.04 | 0.91 | 0.97 | 1.00 |
| 2 × 8, 3 and 3, 0.04 | 0.95 | 0.98 | 0.97 |
| 2 × 8, 6 and 1, none | 0.95 | 0.96 | 1.04 |
| 3 × 4, 5 and 2, 0.04 | 0.92 | 0.98 | 0.98 |

The model's nodes cannot shift work to each other as `md`'s do, so real runs gain less. It may be the core in 16 that [idled in the main job](lending-cores.md#measured), which we have not timed again.
The last column is not built: it gains little more, and other nodes' ranks would spin meanwhile. Such a guest still makes its result a turn late.

## One share for all nodes

At first each node followed its own grant. But the node with the fewest cores sets the gang's pace, and that is the one with the most analysis.
These are shares of the ideal speed in the simulation, on 4 × 8 cores, in one run of eight steps each. The model's ranks also lent their cores while they waited for other nodes.

| The analysis | A gang that is not malleable | Each node's own grant | The same, and domains cut by the cores at each step's start | The mean grant |
|---|---|---|---|---|
| Even | 0.99 | 1.01 | 1.00 | 1.01 |
| Four times as much on one node | 0.98 | 0.82 | 0.98 | 0.96 |
| The same, with waits of 0.3 | 0.99 | 0.75 | 0.86 | 0.91 |
| The same, with waits of 0.5 | 0.99 | 0.76 | 0.90 | 1.00 |
| Two thirds of the work | 1.00 | 0.83 | 0.96 | 0.99 |
| A few tasks of 2 s | 0.90 | 0.91 | 0.56 | 0.93, and 1.18 once lateness no longer took cores |

Eight steps are few: a lag that shrinks within them explains the figures above 1. The model's guests get all of a wait, where the rule expects 0.7, which explains the 0.91.
So in a model without overheads, following the grants gains only where tasks are long. Its other gains are the shares of other runs, and no launch for them.

*Rejected:* a call in which a rank sleeps in mid-step. It would need a core again only to end the step.
*Rejected:* waking only the ranks that have a core. A program with two crews on a node needs the first of each, so ranks that sit out still pass through the step, and leave the baton's ring by themselves.

## Swapping cores

A guest's core was recalled first, and the idle one was offered only once it was vacated. On 2 × 16 cores, `md` so went from 9 cores a node to 1, and then to 16. With 30,000 atoms a core, the cut for one core took 0.3 s.
Now the offer goes out with the recall. In one such run the crews went from 9 to 6 and 7. In the simulation, the ranks no longer dip below their share, and steps take as long as before, since a move is free there.
