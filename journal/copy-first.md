# A result is copied first, and made again from what is left

## The problem

P1 and P2 had two exceptions, which only the tests' excuses named. A recovery could publish a result with one copy. And a result stayed lost although a returning disk had its whole snapshot and the carried state before it.

## Publishing a stored result

| Option | Outcome |
|---|---|
| Compute it again unless it has a seal | All disks may have been put back, so a reader may have seen it. That replaces results in silence. |
| Pledge its hash, and publish it from the running attempt once it has two copies | The attempt would begin before a step that it must not analyse, with a result of another generation. Every node would need a third kind of step. Not built. |
| Publish it, and keep readers waiting while it is `thin` | `published` would still go back after a loss, and the status would count what nobody can read. Not built. |
| Have it copied, and then search anew in a further generation | Simple, but it reads every piece back twice, and counts as a recovery. Not built. |
| **Have it copied within the search, and then commit as before** | Chosen. It uses the order by which a draining node sends its copies. |

An order is replaced if its target goes, so orders now have numbers. At first their sends had none, and a late answer reached the next attempt as one of its own: seed 30 showed that.
A failed copy starts a new search, since the source's copy may have been bad. The way back stays as it was, for the loss of both copies.

## Making a lost result again

We had argued that this cannot be done, since the carried state may be missing. But a holder that falls silent has that state too.

| Option | Outcome |
|---|---|
| Keep the way back for as long as the holder is away | `released` stands still, so every disk fills. |
| Take the returning node's own record for the way back | Only the last result's hash is known. A random program would publish two other results before the third showed it. |
| **Note where the run stood, and the hashes of those three results** | Chosen. It costs a few hundred bytes, and only the silent nodes keep anything. |

A remnant is noted only if the silent nodes together hold every partition. That takes a run on one pair, or the loss of half of its holders.

The run goes back only if it cannot go on, no node that may have later copies is silent, and none has one. Going back voids all that follows, and a random program could not make that again.
So a result is still not made again while later ones survive: that would be a second attempt beside the running one. It takes the loss of both of its homes after the holders fell silent.
If the run had got beyond the remnant, it stops after the remnant's steps, because nothing is left to compare the next result with.
