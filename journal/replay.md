# Replaying loops on the board

## The problem

`repeat` called its body once, but then wrote every round out in Python, and the agent decoded and posted each task.
Unfolding a step of MD with 50 timesteps took 17 to 22 ms a partition, and all cores waited while the agent posted the graphs one by one.
A legal step of 900,000 rounds stopped the heartbeat, and got healthy nodes evicted.

## Options

Only the third was built.

| Option | Why, or why not |
|---|---|
| Unroll in compiled code, all at once | Quick, but memory and the time under the lock still grow with the rounds. |
| Post a round when the one before has ended | A round's first tasks would wait for the last one of the round before, which is a barrier that the program did not ask for. |
| **Post a round when any task of the one before ends** | A round's tasks almost always need one of those, so the order is as if unrolled. The board takes the same bytes for 10 rounds and for 10,000. |
| Reuse the last step's graph | The calls hold the step's number, so no two steps' graphs are equal. |

Whoever ends that task posts the round, under the lock that it holds anyway. So the table of addresses had to move from the agent's memory onto the board.
That is also what let link threads deliver halos.

A halo can come before its reader is posted, so the table has to know when the last reader has come. An address and its round are now two numbers.
Every reader of an address registers in round 0, so once all graphs of the step are posted, the count is known for every later round.

Blocks that the body closes over became state that never changes. That makes the body a graph of its own, and the board needs no notion of an outer scope.

One kind of program would have stalled: a body that gives out a block from before the loop, while all its tasks wait for something that another
partition gives only after its whole loop. Such a body, and one without tasks, gets an empty task that waits for nothing.

## A bug that it showed

A body that began with an exchange, at the start of a step, gave all its rounds the same rank,
so partitions ran in the order of their numbers and not round by round. Each round now adds to the rank.

## What it gained

Unfolding MD with 20 timesteps takes 0.7 ms a partition with warm caches, and about 4 ms between real tasks. It no longer depends on the number of timesteps.
Most of what is left is pickling each call's constants. `halo-path.md` has the gain for whole runs.

A near-empty step did not get cheaper: 1.15 ms of CPU a partition before, and 1.39 after, in single runs on a busy machine.
It is spread evenly over the agent (0.5), the worker (0.5) and the vault (0.3), with no function above a tenth. Each partition still costs two round trips
to a worker and three requests to the vault, and only handling a node's partitions as one batch would change that.
