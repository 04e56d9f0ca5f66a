# Getting snapshots, dumps and checkpoints out

## The question for many machines

On one machine, writers, homes and the client share one disk and no link. Only separate machines can say what a dump of 19 million atoms adds to a step of 32 of them,
and what share of its link one client gets.
