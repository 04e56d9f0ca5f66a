# No program ran with NumPy 1.26.0, which was allowed

**Found by** an independent test of outside software.

**How it showed.** Every worker failed to import `numpy._core`.

**Cause.** That release lacks the module.

**Fix.** Lockstep requires 1.26.4, with which the same program ran.

**Test.** None in the suite, which installs no second NumPy.
