# A slow node that returned to a gang stopped it, or got no rank

- **Found by** a tester of operations.
- **It showed** in the simulation, on the way to a healed node that got no rank for two minutes (`python -m tests.faults chaos FOLDER --load gang --overlap 2 --seed 9103`, on crowded CPUs). That run had a second cause, below.
- **Cause.** A returned node is owed a recovery until a layout has considered it. One that was too slow to own partitions was never considered, so the run recovered for ever. One under 85% of the median speed was considered, and got nothing.
- **Fix.** A returned node gets ranks whatever its speed. The usual moves take them away again, so a slow one costs a few slow steps.
- **The two minutes.** The node was killed during the recovery for its return. Slow and on probation, it got no rank there, and became the layout's reserve. The plan kept a reserve's old incarnation, so its next process never loaded the program, and no recovery became due.
  The simulation repeats this on the source before 57c19658. Since 2d1308d1 only holders keep their incarnation. With that change alone the node loads, and still gets no rank. Our first replay missed it, because its node was at full speed.
- **Test.** `tests/simulation/test_gangs.py`.
