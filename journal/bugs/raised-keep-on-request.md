# A raised `keep_on_request` keeps fewer snapshots at first

**Suspected by** a review of the code. It is no loss.

`_with_spare` never moves the start of `record.spare` back. The snapshots before it were deleted under the old number, as the manual says, and `record.requested` names only steps from that start on.
So the run claims no snapshot that it lacks. The manual now says that a higher number does not reach back.
