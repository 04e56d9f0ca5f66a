# A run stops for a result that was never published

- **Found by** the project's own tests, when a change moved a simulated power cut by a few milliseconds.
- **It showed** with an inexact analysis. Both keepers lost power just after one had stored a result, and before its carried state was on any disk. The ledger was put back too. The run stopped, since the result came out differently, although nobody had seen the first.
- **Cause.** Restarted nodes are no witnesses. The same answers come from a history in which that result was published, and both disks were then put back a little. There the run must stop.
- **Fix.** None in the product: `resume` goes on, and nothing is lost. Storing a result after its node's carried state was rejected. It adds a write to every step, and the other nodes' state can still be late.
- **Test.** The simulation's verdict was wrong to forbid this stop. It now accepts it only for a replaced ledger, keepers that have both restarted, and a stored result whose state never reached a disk.
