# A killed `submit` made drains wait for ever

**Found by** a model tester of the operator's tools.

**How it showed.** The run stayed `uploading`, and the drain of either keeper waited for it.

**Cause.** Nothing replaces the keepers of such a run unless its client asks, and yet they counted as needed.

**Fix.** An upload holds up no drain, since nothing of it is confirmed. A client that is still there is given other keepers.

**Test.** `test_an_abandoned_upload_holds_up_no_drain`.
