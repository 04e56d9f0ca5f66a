# A Ctrl-C could crash a Python program

- **Found by** a tester, once, in a program that waited for a run.
- **Wrong guesses:** that the client's daemon threads were within OpenSSL while the process ended, or that a second Ctrl-C left the run's thread in compiled code. 76 programs got one to four Ctrl-Cs at random moments, with a C exit handler that sleeps, and none crashed.
- **How we knew.** Meanwhile the kernel's log showed a fault in msgspec, at a use of `PyDateTimeAPI`, which was null.
- **Cause.** msgspec's compiled module imports `datetime` as it loads, and goes on if that fails. A `KeyboardInterrupt` in that millisecond is swallowed, and the next decoder crashes. Lockstep's names load on first use, so that happens within the line `lockstep.run(...).wait()`, and in any command's first moments. A signal at that import crashed every time.
- **Fix.** The package imports `datetime` first.
- **Not shown:** that the tester's crash was this one, since it left no trace.
- **Test.** `test_ctrl_c_while_a_compiled_module_loads` in `tests/client/test_interrupts.py`.
