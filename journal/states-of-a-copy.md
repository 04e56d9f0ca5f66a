# A copy's states

What a node had made went to its holders through five tables, three of them of callbacks, and its state was written nowhere.

`node/core/replication/life.py` now names five states and four events, and `Copies._on` does all that follows from entering a state. Any other pair raises.
Pieces, carried state, results, kept pieces and written copies all take the same path. They differ only in two guards: when the record allows a copy, and when a second one has its turn.

`Copies` tells its owner of two things, a stored copy and a loaded one. The attempt decides what follows, so the way from a piece to its analysis reads in one file.
The check of the program's files still calls back, since shipped tasks and reruns wait for it too.

It changes no behaviour: six seeds each of the simulation's plain, storing, writing and gang scenarios tell the same stories as before, byte for byte.
