# Testing the promises in a seeded simulation

## The problem

The node and controller cores had run a job without faults, and had never met one. The executions
that break a promise need two or three faults within milliseconds of each other, and a trial with
real processes takes tens of seconds and does not repeat.

## What is real and what is modelled

`tests/simulation` runs the production `Node`, `Controller` and vault. It models clocks, TCP, the
ledger, the file system, threads and the workers. `simulated-vault.md` says how the vault runs. One generator makes every
choice, so a seed and a commit replay a failure; a test compares two values of `PYTHONHASHSEED`.

| Choice | Instead of | Why |
|---|---|---|
| Messages pass by reference | Encoding each one | 512 nodes share one decoded plan. Ledger values are still encoded, and the codecs have their own tests. |
| Graphs are written by hand, and a block's value is a hash of its inputs | Unfolding a real program | No arena or pickle is needed, and a stale or mixed block still changes the output. A plain loop gives the expected results. |
| Half of the programs add noise to every task | Deterministic ones only | A step that is simulated twice is invisible in a deterministic program. Every P1 bug below needed this. |
| Faults come in bursts, aimed at steps and at recoveries, often from one theme | Independent faults | The first 1,500 seeds with independent faults found one bug after the first round of fixes. With themes, 3,000 seeds found four more. |
| The checkers in `tests/promises` read only a history | Assertions in the cores | Real runs are judged by the same code, which shares no constant with Lockstep. |

It cannot find a bug in a shell, in SQLite or in etcd. Core locks, and workers that outlive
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

## Why it missed the faults of 0.2.0

Directed tests lost saved steps in a release that had passed 20,000 seeds. The seeds' faults seldom outlasted the 15 s timeout, victims were drawn
independently, and backups of the ledger were a few seconds old. Now half of the victims are the last one's partner, a quarter of the seeds have
outages of up to 50 s, and five faults were added: `lose_pair`, `take_turns`, `ruin_piece`, `lose_last_machine` and `retire_node`.
The simulated user also resumes a run that cannot repeat a result, and the operator sometimes drains a destroyed machine instead of replacing it.

With that harness copied onto 93c67b4, 34 of the seeds 0 to 1,999 fail:

| What goes wrong | Seeds |
|---|---|
| A saved step is simulated again, while a silent holder has it and its partner has an old disk | 448, 816, 889, 997, 1208 |
| A backup of the ledger meets nodes that were off, and results that were seen are replaced | 282 |
| A run fails for a snapshot whose result is stored | 678, 856, 989, 1063, 1715, 1765, 1793 |
| A run whose lone machine lost its disk fails again on every resume | 432, 473, 610, 1556, 1572, 1749, 1777, 1865 |
| A drain is forgotten | 13 seeds, the first of them 63, 278 and 428 |

No seed found the fork after 1,000 recoveries, or the search that repeats under a one-way cut. Scripted stories have those. Of the 50 cases in
`test_adoption.py` and `test_forks.py` at the time, 27 failed on 93c67b4. The others are the ordinary faults that must need no operator, and losses that it already survived.

Sweeps of over 20,000 seeds on the mended code then had about ten failures. Four were bugs: the three in `recovery.md`, under "Any ledger may be a backup", and a core that was
lent to an analysis with nothing to run. One showed that an analysis without a core of its own waited for the lag limit under the fixed policies. The rest were wrong checks.
The last sweep, of the seeds 500,000 to 502,999 and of 1,200 seeds with only the faults of disks, power and the ledger, had no failure.

The harness had also bent what the checkers saw. It now records a fact, and the checker judges it:

| It used to | Now |
|---|---|
| Delete the second version of a step from the history | The user resumes, which is a `Retracted` event |
| Complete the final output from a reader's lines | The output has what exists. `ResultDestroyed` excuses one missing result, and `Forgotten` one of which no record is left. |
| Stop checking deletions and the order of records once a ledger was lost | Both are checked always, among the writes to one ledger |
| Blank a grant's epoch until the new ledger had topped the old | Grants and elections name their ledger |
| Change an earlier `Healed` event when a run fell back | A `Rewound` event |

## Wrong guesses

- **A liveness phase is enough.** It is not, because it starts when the faults end. The first fix for
  the disk error made each recovery cause the next, 3,900 in 300 s, and thousands of seeds passed.
  Now each lasting fault has a test in which it never ends, and a seed fails above five recoveries a fault.
- **The P1 checker could fail.** With the second copy's fsync off, the run failed with "every copy is
  lost", and the checker excused a run that had not finished. Such a run now counts as complete, and
  only copies that the test destroyed excuse it.

## What a seed does not try

- For a lease's length after a ledger is replaced, its leader and the new one may both grant. Each node obeys one of them,
  and the core cap is still checked.
- No task takes over 30 s, since P5 ends only when a task does.
- Clocks jump forwards, by 1 s or more. A monotonic clock that stands still is outside what leases assume.

## New seeds for 0.8.0

The seeds from 900,000 and from 910,000 on, 5,000 each, were spread over all modes. They found five bugs: a [copy that was confirmed with an overwritten state](bugs/reused-state-file-with-two-names.md),
a [gang that was taken for stalled](gang-health.md), two [hung tasks that were not raced](hung-tasks.md), and a [resume that hid a change](orders.md). These also failed:

| Seeds | What happened |
|---|---|
| `--resting` 903132 | A fault's order waited for a quorum, with half of the machines destroyed or emptied. The operator now replaces the dead after 500 s. A first version asked the leader whether it lacked a quorum, which would have excused a wrong leader. |
| `--sick` 901301, 911277 | A wide task hung, and those are not raced. |
| `--sick` 911279 | Workers kept dying on the only machine that was up, so the run failed. |
| `--gangs --sick` 900280 | A node had computed wrong numbers, and the replay stopped the run. |
| `--sick` 911672 | A drain and its undoing were both repeated without a quorum, and each flip began another search. |
| `--giving-up`, 2 to 4 in 100 | Mostly the known failure that asks for the run's file. |
| `--giving-up` 900904 | A node ended as drained, although that had been taken back. Probably a group that had not heard so found it given up, and back. |
| `--healing` 923025, of a third sweep | A restarted node became a keeper before the plan knew its new process, and so never loaded the program. Mended. |
| `--gangs --healing` 903905, 903974, 923154, 923165 | P5 was missed, in the first by a second, after a restore of the ledger and a replay. Not mended. |
| `--moving` 913434 | After two disks were emptied, a run asked for its file, although a node that it no longer named had the program. |
| `--sick` 901212, `--elastic` 902323, `--gangs --sick` 910212 | They failed in a sweep, and pass alone. So something in the process outlives a seed. |

## New seeds for 0.9.0

The seeds from 1,000,000 on ran in batches of 100, which took 13 modes in turn. The goal of 10,000 was not reached.

| Commits | Seeds | Failed |
|---|---|---|
| 2741c2d1 to 599b7d95 | 1,400 | 3, all for a [fault that was dated too late](bugs/probe-dated-a-fault-too-late.md). They pass now. |
| c21830ca to 90cea355 | 900, in 9 modes | 0 |

The new `--wrong-dates` failed in 2 of the seeds 0 to 249, both by faults of the test. Of the seeds above, 911279, 913434, 901301 and 911277 are mended.
`--sick` 16 and `--gangs --sick` 900280 end as the manual says, and the checker now accepts those two ends. The seeds that missed P5 were not run again here.
`--elastic` 902323 still fails: the run saves a step every 26 s, but publishes none for 90 s, until the lag limit is reached.

A snapshot of 2 GB arrived in 7 s while two of six nodes on one machine were frozen, so the [one that did not](bugs/last-snapshot-took-thousands-of-connections.md) had another cause.

## A lock is a turn of the dice

The first fix for the reused state file took the store's lock twice in every pruning, also for runs without such files. That shifted the timing of every story, and four tests changed their verdicts.
Two showed real bugs, in [comparing nodes](comparing-nodes.md) and in [probation](gang-health.md), which were mended under the shifted timing.
The other two lie on the edge of the known faults of sharing: the hand-over of one-core nodes missed two thirds of a share in 4 of 33 seeds before, and in 10 after. Its mean share was 2.4 and 2.3 of 3 cores.
The second lock is now taken only when a file is to be reused. That restores those stories' timing, and mends nothing in sharing.
