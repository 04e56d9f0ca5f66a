# The dashboard showed seven things falsely

**Found by** an independent test in a browser.

**How it showed.** A vector that was mostly `None` got a further plot of NaNs. A line went unbroken through steps without its value. The lag under the slider was always the last step's. A sweep's members all had one name, and a stopped one was said to have no controller. A view that was steered away kept its place. Virtual cores had no label, and a script's notes on its files were among the results.

**Cause.** Each display had been made for a run whose values, views and cluster never change.

**Fix.** Such a null gets no plot, and such a line has its points marked. The delays follow the slider. A member's name has its parameters, which for a factory come from `sweep.json`. Its folder knows its cluster, and a sweep's own folder is refused with a hint. No image stands in from before a change of views. Nodes say whether their cores are virtual.

**Test.** `tests/dashboard/test_values_that_come_and_go.py`.

**Cost.** An optional field in a node's hello.
