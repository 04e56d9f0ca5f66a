# A bad byte in a node's unpacked program gave wrong results

**Found by** a model tester of the core.

**How it showed.** One bit of an input flipped in a node's unpacked folder while the run was paused. The resumed run had wrong values, or failed at every resume and blamed the program.

**Cause.** The vault trusted a folder for as long as its process lived.

**Fix.** The vault keeps each file's digest, and compares them whenever the program starts. It also drops Python's bytecode then. When a program fails, the vault compares them again: a bad file costs a recovery with fresh files, and not the run. That excuse counts once, since a program may spoil its files itself. Each start reads the inputs once more.

That left a file that rots while the program is loaded. So a node now holds back each piece, carried state, result and returned output until a check that began after its task has passed. Halos do not wait, since their step needs the sender's piece too. Workers write no bytecode, which no digest covers.

A copy in `/dev/shm` was rejected: it takes the inputs' size in memory, is small in containers, and outlives a killed node. File times were rejected, since rot does not change them.

**Cost.** Each batch of copies, and of returned tasks, waits for one more exchange with the vault and one hash of the program's files from the page cache. Prepared inputs are left out after the first result. A tester measured 0.1 s a step for an input of 320 MB. A program that keeps changing its own inputs now fails at the third time, and names the file.

**Found later.** A tester showed that a bad halo can make a task raise on a healthy node, whose own files pass. The run then failed, or finished early if the task raised `Ended`.
So the leader now believes neither until every holder has checked its files. That costs each failure and early end one check, and up to half a second for the next reports.

A result needed [the same care](result-from-another-nodes-bad-file.md).

**Test.** `test_an_unpacked_file_that_has_gone_bad_is_unpacked_again` and the one after it, `tests/simulation/test_rotten_inputs.py` and `tests/faults/test_input_under_a_task.py`.
