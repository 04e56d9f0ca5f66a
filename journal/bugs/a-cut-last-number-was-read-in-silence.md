# A last number that was cut was read in silence

**Found by** a review of the manual against the code.

**How it showed.** A data or XYZ file without a last line end was accepted, unless that number had fewer decimals than all above it. One `0.0` among them was enough.

**Cause.** Where the decimals showed no cut, the file was taken to be whole.

**Fix.** Such a file is still refused if its decimals show a cut, and otherwise a warning quotes the number. No reader can tell more, and to refuse all such files would refuse those that editors save.

**Cost.** A whole file of that kind gets the warning too.

**Test.** `test_a_last_number_that_may_be_cut_is_never_read_in_silence` in `tests/apps/md/test_md_inputs.py`.
