# A slow node stayed named after it was gone

- **Found by** a model tester of the dashboard.
- **It showed** above an inline run, which has no nodes.
- **Cause.** Without nodes, the page returned before it updated the banner.
- **Fix.** The banner comes first. It costs nothing.
- **Test.** `test_the_nodes_trouble_goes_with_the_nodes` in `tests/dashboard/test_the_page_over_time.py`.
