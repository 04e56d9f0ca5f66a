# A factory resumed with a changed input that its script had read

**Found by** an independent test of the clients.

**How it showed.** The run joined two rates without a word.

**Cause.** Only inputs whose paths were in the pickle came into the manifest.

**Fix.** The manifest has the digests of the others, as `read_by_script`. They are compared if what the factory holds has changed.

Sending them along, as an object does, would have made every finished folder of such a factory another version.

**Test.** `test_a_resume_notices_an_input_whose_contents_a_factory_holds` in `tests/bundle/test_captured_once.py`.
