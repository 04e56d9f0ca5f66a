# An upgraded run that carries only in some steps failed

- **Found by** a model tester of the operator's tools.
- **It showed** as "no step has carried anything" in the first step after the upgrade.
- **Cause.** The check trusted a mark that earlier releases did not write.
- **Fix.** The mark now also says that nothing has been carried. Without a mark, the run is taken to have carried. It costs nothing.
- **Test.** `test_state_of_an_earlier_release_may_have_carried` in `tests/model/test_published_values.py`.
