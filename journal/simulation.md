# Testing the promises in a seeded simulation

## The problem

The node and controller cores had run a job without faults, and had never met one. The executions
that break a promise need two or three faults within milliseconds of each other, and a trial with
real processes takes tens of seconds and does not repeat.

## What is real and what is modelled

`tests/simulation` runs the production `Node` and `Controller`, and `vault/rules.py`. It models the
shells: clocks, TCP, the ledger, the vault, the disk and the workers. One generator makes every
choice, so a seed and a commit replay a failure; a test compares two values of `PYTHONHASHSEED`.

| Choice | Instead of | Why |
|---|---|---|
| Messages pass by reference | Encoding each one | 512 nodes share one decoded plan. Ledger values are still encoded, and the codecs have their own tests. |
| Graphs are written by hand, and a block's value is a hash of its inputs | Unfolding a real program | No arena or pickle is needed, and a stale or mixed block still changes the output. A plain loop gives the expected results. |
| Half of the programs add noise to every task | Deterministic ones only | A step that is simulated twice is invisible in a deterministic program. Every P1 bug below needed this. |
| Faults come in bursts, aimed at steps and at recoveries, often from one theme | Independent faults | The first 1,500 seeds with independent faults found one bug after the first round of fixes. With themes, 3,000 seeds found four more. |
| The checkers in `tests/promises` read only a history | Assertions in the cores | Real runs are judged by the same code, which shares no constant with Lockstep. |

It cannot find a bug in a shell, in the real vault or in etcd. Core locks, and workers that outlive
their agent, appear only as a delayed restart.

## What it found

| Bug | Fix |
|---|---|
| A disk error during a survey left a node without an attempt, and the run hung | The node repeats the request, and is set aside while it fails |
| Under `turns`, tasks that waited for their turn hid a stall, and a guest never ran | Only open lanes count; a guest opens its lane |
| A standby whose clock jumped took over inside the leader's lease | Time that a process did not see pass counts as no wait |
| A restarted node with an old disk "proved" that a saved step was unsaved | See `recovery.md` |
| A restored ledger ran one generation twice, with two placements | An inherited recovery starts anew, and a node that is ahead forces one |
| A restored ledger hid the attempt that had saved three steps | Records are ordered by attempt before generation |
| A leader that a restored ledger brought back was ignored by all nodes for ever | It repeats its claim to nodes that are present but silent |
| A node that returned to a balanced cluster had no work for over 30 s | It volunteers for one task of each program |
| A holder that returned empty was never asked for its inventory, or was waited for unasked | Silent holders stay members; an empty non-member leaves the audience |
| A submit that was repeated while all nodes were down left the run without keepers | Keepers are never replaced by none |
| A program that finished loading just as it was stopped crashed the agent | The late event is ignored |
| A recovery waited for a machine that had run alone, and so had saved nothing | Nothing is adopted from a degraded attempt |
| A guest on a node that had left the run hid a stall | Queues count only while the program is loaded |

Reading the cores for the model showed three more: a program that was slow to load looked like a
stall, so did a copy on a slow link, and the loss of step n + 1 also failed the intact step n.

## Wrong guesses

- **A liveness phase is enough.** It is not, because it starts when the faults end. The first fix for
  the disk error made each recovery cause the next, 3,900 in 300 s, and thousands of seeds passed.
  Now each lasting fault has a test in which it never ends, and a seed fails above five recoveries a fault.
- **The P1 checker could fail.** With the second copy's fsync off, the run failed with "every copy is
  lost", and the checker excused a run that had not finished. Such a run now counts as complete, and
  only copies that the test destroyed excuse it.

## What a seed does not try

- After the loss of a ledger, epochs are compared again only once one tops all others and a lease has
  passed. Until then the old ledger's leader and the new one's may both grant. Each node obeys one of them,
  and the core cap is still checked.
- No task takes over 30 s, since P5 ends only when a task does.
- Clocks jump forwards, by 1 s or more. A monotonic clock that stands still is outside what leases assume.
