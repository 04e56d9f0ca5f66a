# A slow node that returned to a gang stopped it, or got no rank

- **Found by** a tester of operations.
- **It showed** in the simulation, on the way to a healed node that got no rank for two minutes (`python -m tests.faults chaos FOLDER --load gang --overlap 2 --seed 9103`, on crowded CPUs). That run logged no recovery for the node, so it may have had another cause. It did not recur.
- **Cause.** A returned node is owed a recovery until a layout has considered it. One that was too slow to own partitions was never considered, so the run recovered for ever. One under 85% of the median speed was considered, and got nothing.
- **Fix.** A returned node gets ranks whatever its speed. The usual moves take them away again, so a slow one costs a few slow steps.
- **Test.** `tests/simulation/test_gangs.py`.
