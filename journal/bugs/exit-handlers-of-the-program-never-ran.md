# Exit handlers that a gang's file registered while it loaded never ran

**Found by** an independent test of the clients.

**How it showed.** A summary was never written, with exit 0.

**Cause.** A rank dropped all handlers that it had inherited.

**Fix.** It keeps those whose code is the program's own. A C library's still do not run.

**Cost.** None.

**Tests.** `test_an_exit_handler_that_the_program_registers_while_it_loads_runs`.
