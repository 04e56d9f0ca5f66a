# A `resume FILE` that failed undid another order

- **Found by** a model reader of the client.
- **It showed** when someone resumed or cancelled a run while a `resume FILE` packed its program, and the upload then failed. The resumed run was left cancelled, and the cancelled one ran again.
- **Cause.** The client decided whether to take its own cancel back from the phase that it had read before packing.
- **Fix.** It takes the cancel back only if the run's count of orders shows that the cancel changed something.
- **Cost.** One more request.
- **Test.** `test_a_resume_that_fails_undoes_no_order_that_came_while_it_packed` in `tests/client/test_fetching_truly.py`.
