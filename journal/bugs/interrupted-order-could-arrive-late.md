# An interrupted order could arrive after the next one

**Found by** a reading of the code.

**How it showed.** A test showed its link still open after the interrupt, and then closed in order. The kernel sends what such a link holds until a cut network heals.

**Cause.** Nothing ended the links of a request that was given up, or that another link had answered.

**Fix.** They are reset at once, which drops what is unsent.

A proxy on the way may still hold a copy back. Only a condition within the order could exclude that.

**Test.** `tests/client/test_late_requests.py`.
