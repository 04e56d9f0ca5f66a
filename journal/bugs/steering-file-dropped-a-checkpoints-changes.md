# `submit --from --steering` dropped the checkpoint's coming changes

**Found by** a reading of the code.

**How it showed.** A file without a change that the checkpoint had for a later step took its place in silence.

**Cause.** Only the changes up to the checkpoint's step were compared.

**Fix.** It is refused by `continuing.decide`, as for `run`.

**Test.** `test_a_steering_file_drops_no_change_that_a_checkpoint_has_yet_to_make` in `tests/client/test_going_on.py`.
