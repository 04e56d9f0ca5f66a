# Shipping kept dead blocks, and failed a run that fits

**Found by** a model tester of the data path.

**How it showed.** A step made two tables of 220 MB, one after the other, on nodes with 400 MB. It failed for memory, but only with shipping.

**Cause.** Both ends keep the last shipment's inputs until its step is published, so that they travel once.

**Fix.** Inputs over a sixteenth of the memory are dropped at both ends as soon as no shipped task reads them, so they may travel again. A task that is refused memory has the smaller ones dropped too, and runs again. That alone was not enough: the thief had no room for the second table as it arrived.

**Test.** `test_a_task_that_is_refused_memory_gets_that_of_shipped_inputs`, and the test after it.
