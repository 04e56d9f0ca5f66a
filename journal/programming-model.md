# The programming model

## The problem

An agent must schedule a user's graph without running user code, each node must unfold only its own part, and
output must not depend on the node count.

## Decisions

**A graph is numbers and opaque bytes.** A worker calls the user's function and returns slots, pickled calls
and 63-bit addresses. The agent knows nothing of reductions, loops or exchanges: a reduction is a tree of plain
sends and tasks, with a fan-in of 8 that can never change, since it fixes the order of sums.

**Unfolding waits for the previous piece.** We could have unfolded several steps ahead and hidden that latency.
But then a graph's width could not follow its data, which is what lets a droplet be shipped in parts.

**`repeat` is expanded in the worker.** The other design was a template that the agent instantiates turn by turn.
It would keep less in memory, but a shared block could then be freed only once every local partition had
instantiated its turn. With flat graphs a block dies with its last reader, by Python's own reference counts.
We did not build the template. The user's body still runs once, and expanding it was 0.5% of a worker's time
with 1 ms tasks.

**`reduce` and `allreduce` are different verbs.** With one verb, the root cannot know whether other partitions
need the total without hearing from them all. So a `reduce` exists on partition 0 only, and tasks that other
partitions declare on it are dropped.

**Tasks that nothing reads still run.** Dropping them would be legal for pure tasks, and would surprise
everyone who tries a `print`.

## What an independent reading changed

It was read by someone who had written none of it, while writing the synthetic program. The MD program, its
analysis, the LAMMPS wrapper and three examples were written against it too.

| Finding | Change |
|---|---|
| A block made from an `allreduce` *and* local data passed the publish check, and silently gave partition 0's value | A block is "the same everywhere" only if all its inputs are |
| Keys were compared by `repr`, so some passed in one process and stalled on a cluster | Only text, integers and tuples of them |
| No way to reduce, run one task, and give that to all | `broadcast` |
| On a ring of two, sends to the left and the right collided | `exchange_each`, paired by place |
| MD needs 6 of its 26 neighbours at a time | `exchange(to=, sources=)` |
| Mismatched collective calls could pair up silently | Labels include the combining function, and counts are compared |

Left as they are: five verbs for saved and carried state, no way to end a run early, and a mistyped `carried`
name gives `None`, because that is also what step 0 gets.

## Fine points of the calls

- `lockstep.empty`: the array, its first rows, and large slices that begin at multiples of 64 bytes are returned without a copy. A write past its end fails the task. A task under 0.1 s also returns an input without a copy.
- Arrays keep their order and alignment between tasks.
- `allsum` gives a float for numbers, an array of floats for arrays, and 0.0 for empty lists. Floats, and `float64` arrays of up to 512 items, are added without a task.
- Reading a name that is not carried, while a carried one goes unread, stops the run as a misspelling. So does `carried` after step 0 if no partition has called `carry` in this step or before.
- A wide task waits for the analysis's cores too, if it ends sooner that way.
- Workers find tasks and classes by name. If one line makes several, they go by their keys in a dict, their variables, or all that they hold.
- The bundled programs are compiled again only on nodes whose vector registers have another width.
