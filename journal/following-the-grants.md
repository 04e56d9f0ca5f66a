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
- **How many cores.** The analysis gets its grant, less what the ranks' waits give it, and no more than it has tasks for. One that is two steps behind gets all cores but one.
- **A wish must last** for 0.5% of a step, and 20 ms, since the queue between two kinds of tasks often runs dry for a moment.
- **A guest's core is recalled first.** If another core idles, the ranks take that instead, so the analysis's last tasks never wait for waits.
- **A rank that ends the step unasked** shows that the step is ending, and no more cores are offered.

*Rejected:* a call in which a rank sleeps in mid-step. It would need a core again only to end the step.
*Rejected:* waking only the ranks that have a core. A program with two crews on a node needs the first of each, so ranks that sit out still pass through the step, and leave the baton's ring by themselves.
