# `logs`, `trace` and `costs` left a silent node out, and did not say so

- **Found by** a model reader of the client.
- **It showed** as a log or a trace that looked whole.
- **Cause.** The reader noted which nodes did not answer, and no caller looked.
- **Fix.** Each command names them in one warning. A record does not list every node that ever worked for its run, so the warning also names silent nodes that never did.
- **Test.** `test_logs_and_traces_name_the_nodes_that_they_lack`.
