# Comparing nodes on a run's own tasks

One node with a wrong cube root spoilt 30 of 30 results, and `verify` passed. A fixed self-test would miss whatever it does not call, so nodes repeat each other's real tasks.

| Question | Choice | Why not otherwise |
|---|---|---|
| What waits for a comparison? | Only the storing of its step | A check in the background ends after a short run has published everything. To hold the task's outputs puts a round trip on the critical path. |
| When are samples taken? | On all nodes in the same steps, for 0.4% of the wall time for each program | With halos, one delayed core delays all. A budget in core-seconds would have some node of 512 sampling in every round. |
| Who is wrong? | Whoever a majority of up to five outvotes 16 times, if nobody else ever is | With one vote of three, a coin toss convicts somebody three times in four, and two nodes with the same bad library convict a sound one. |
| Which steps are in doubt? | From the record's `compared` on | A node's own memory of its last good sample is lost when it restarts. |

In the simulation, comparisons add between 0.1 and 1% to the work of 300 steps with one task for each node and program, which is the worst shape.

## Wrong guesses

- **A rerun can wait in its program's queue.** With a light analysis that queue has no core for a whole step, and first results came 10 s late. Reruns now pass for brief.
- **A node has had a part in a step once it runs a task.** The owner takes a held task back, so a newcomer that was caught in time still put a step in doubt.
- **Periodic samples are enough.** A node of an `md` run of 19 s went wrong after step 3, and no sample fell due. The last step is now compared too.
- **A task is too costly to compare if few steps are left.** So no task of over 1 s was ever compared in the last step, however long the run. It is now weighed against the whole run.
  There it may cost any time, since 58 of 60 results had been wrong with nothing in doubt. A limit of a tenth of the run left runs of under 10 steps unchecked. A run of one long task now takes twice as long.

## Leads

- Wide tasks and runs on one machine are not compared. Gangs have [a probe](gang-health.md#wrong-numbers).
- A fault of one core in 32, or a rare one, needs 16 unlucky samples. A rerun on the same row would find it sooner.
- The run goes on from spoilt state. It could go back to the last kept snapshot before the doubt.

## A vote ends in one of three ways

A vote used to be counted with whatever answers had come. One lost answer made a new pattern, which passed for a random task, or left only the sound machines, which passed for agreement. 110 of 110 steps were then wrong, with exit status 0.

| What happens | Before | Now |
|---|---|---|
| An answer is late or lost, before any difference | The step is saved uncompared. | The next machine is asked, and each up to three times. |
| The same, after a difference | The node is acquitted. | It is asked again. After three misses its last answer stands, and the others go on voting. |
| The machines agree in a later vote | The step is saved, with the output that was outvoted. | The vote goes on, until 64 in a row have agreed. If the output in use was the odd one, a recovery computes it again, and blames nobody. |
| One of two machines changes its answer | The task is random. | It is random once both have. A random task does that before the sixteenth difference, except once in 30,000 times. |
| A recovery or a `cancel` ends the vote | It is forgotten. | The record has each vote that a machine has lost twice, and those become doubts. |

Options that we dropped:

- **A doubt after every difference that stays unexplained.** A task with a rare random event, such as one deposition in a thousand calls, looks exactly like one flipped bit. On 512 nodes it would fail nearly every run.
  Computing the output again is right for the bit. For the rare event it discards that event in the sampled tasks, which are under 1% of a long run's. We took that over saving a number that was seen to be wrong.
- **Dropping a silent machine from the panel.** Three machines then tie, and a tie only opens a doubt, although the third has already judged.
- **Asking for ever.** A node whose workers always die would hold the step for as long as it stays in the run.
- **16 calm votes.** A task that differs in 3 calls of 100 is calm for so long in one trial of eleven, and each costs a recovery. With 64 it is one in 17,000.

An independent test of that design found four faults in it:

- **One lost vote opened a doubt,** but any three coins have a majority. A `cancel` then failed a sound random program. It takes two now, and a task that no saved step has had opens none.
- **Only the leader's memory had the open votes,** so a power cut forgot them.
- **A recovery brought the outvoted output back** from the outputs that a node keeps, and the next sample took another task of that name. Those of a disputed step are computed again.
- **A task with a cache,** whose first call always differs, cost 64 votes and a recovery in every sample: 108 s in place of 10. No fault strikes only the first run twice in a row, so all nodes then leave it alone.

What remains: a machine that dies between its first and second lost vote leaves no doubt. Two machines that each err only at times pass for a random task. A sample on which the suspect happens to be right shows nothing.

## A hold for earlier steps too

A comparison held its task's step and the later ones, on the guess that a node meets steps in order. A node that has just joined does not:
in the story of a wrong node that joins later, it stole a task of step 9, and then one of step 8 while the first was being compared.
The second went back unchecked, and step 8 was saved, wrong, and named as in doubt. The story had passed by its timing until a change in the vault shifted that.
Now a task of the same name that ends during the comparison extends the hold to its own step.

## What two machines may differ in

Two machines that each repeat their own output, and not the other's, put their steps in doubt. Three rounds tried to tell a fault from a task that names its host, so that only the first would fail the run.

| Rule | What went wrong |
|---|---|
| Every such doubt only warns. | Wrong numbers gave exit status 0. |
| Numeric arrays fail the run. | Plain floats, integers and numbers in text still only warned. |
| So do floats that are computed anew in each call. | A task's peak memory is such a float. |
| Mask the host's name before the digest. | Not built. It leaves process ids, folders and times of loading, so it is one more list. |
| **Any difference fails the run, unless the task says `varies=True`.** | Chosen. No bytes show what a value means, so only the program can say. It deletes both digests of numbers. |

The cost falls on a task that returns its host's name on exactly two machines, which now needs that word. The warning names it, in the run's first step.
The worker reports the word with its second run, so graphs and shipped tasks carry nothing new. Such a task runs twice only once on each node.

## The samples in full

When a node joins a run, its first task of each name also runs on another machine, and the step is not saved until the outputs have been compared.
That is repeated in the run's last step, and in between for under 1% of the time. If the outputs differ, up to five machines vote.
A node is wrong if it is outvoted 16 times, and no other ever is. A task that is random, or differs everywhere, is not compared again.

A gang's ranks instead all compute one *probe*: when they start, after a replay, after the last step or a node's last, and in between for under 1% of the time. That step is not saved until the machines have voted.
The probe has the C library's functions, vector arithmetic and the program's own part, which for `md` is its potential.

A node that was wrong from the start has spoilt nothing. Otherwise the steps since the last good comparison are *in doubt*, with all that follows from them. A failed probe also puts the last 16 good ones in doubt.
If a run has only two machines, and each repeats its own output but not the other's, their steps are in doubt too. The order of a set, the folder of an input and what an object's arrays leave unfilled are no difference.
