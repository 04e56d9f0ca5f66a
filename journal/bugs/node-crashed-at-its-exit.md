# A node crashed inside libpython as it ended

- **Found by** the kernel's log during runs of the whole suite: `segfault at 28 in libpython`, about once in seven minutes on a crowded machine. No test failed.
- **Cause.** The address was in `PyThreadState_New`, called without an interpreter from a thread. The threads of halo links wait in compiled code, and nothing ends them. If a link broke after the interpreter's end and before the process's, its thread took the GIL to raise the error.
- **How we knew.** A C exit handler that sleeps widened that moment. A peer that was killed within it gave the same address in three of three tries. A peer that lives ends its links in order, which is why a first try showed nothing.
- **It cost** a core dump and an exit by SIGSEGV. The node had already stopped.
- **Fix.** A node leaves without finalizing the interpreter, as its vault and workers do.
- **Test.** `test_no_link_s_thread_outlives_the_interpreter` in `tests/cluster/test_stopping_nodes.py`.
