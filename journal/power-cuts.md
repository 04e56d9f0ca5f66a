# After a power cut, a run still waits for a machine that stays off

## The problem

Of 512 machines, some will not come back from a power cut, and then every run that used them waits for `drain --give-up`. We looked for a rule that goes on by itself and weakens nothing. There is none.

## Why

Take two histories. In the first, the power fails and x stays off. In the second, the run went on from that moment, and later the ledger and every disk but x's were put back to it, and x is off.
The leader gets the same answers in both. So a rule that goes on in the first also computes again, in the second, results that readers have seen, although x remembers them. Waiting is the only way to hear x.
`test_witnesses.py` tells both stories, and shows the replaced results with the wait switched off.

| Option | What it would give up |
|---|---|
| Believe a majority of restarted pairs | P1. The forgotten run may have shrunk to x and a partner, so x has a whole saved step. |
| Never let 1% of a large run's machines hold a whole snapshot | It keeps P1, since the second history has then destroyed a piece of every later step. But read results are still replaced until x returns. And the invariant must hold in every forgotten future, so a run that once had 8 machines could never go on with fewer than 4, nor one of 512 with fewer than 12. Today two are enough. |
| Let a run shrink after all its holders have agreed | Nothing gained: their agreement is put back with their disks. |
| Go on after a deadline | The same as the majority. |
| Tell a restored disk by its files' inode numbers or times | A restored block device shows neither. |

None was built. What would change the answer is a memory that cannot be put back, such as a counter in a TPM, or a ledger that the operator promises never to restore.
