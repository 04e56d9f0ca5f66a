# A resume brought back the program or policy that another had replaced

**Found by** an independent test of orders.

**How it showed.** `resume RUN --policy` hung for some seconds in a cut, while `resume RUN FILE` succeeded elsewhere. The first then put the old program back, and both exited with 0. Without any fault, a `resume RUN FILE` that was still loading its program put the old policy back.

**Cause.** The client made a whole spec from its first look at the run, and the leader took that without a condition.

**Fix.** The client makes the spec from the record that its own cancel returns, and changes only what the user named. The order names the bundle and policy that it replaces, and the leader refuses it if the run has others.
A new program replaces only the one whose inputs it was compared with. After a refusal, the client resumes the run only if nobody has since its cancel.

**Cost.** Of two overlapping resumes with different programs, the slower one fails.

**Tests.** The first three in `tests/client/test_overlapping_orders.py`.
