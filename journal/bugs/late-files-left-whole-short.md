# Late files left `whole/` short for good

- **Found by** a model tester, who cut a `fetch` short.
- **It showed** if a fetch had got the files of earlier steps, and ended before it had joined them again. Later fetches and `verify` succeeded, with 4 of 12 MB in `whole/`.
- **Cause.** The note of the missing files went first, and nothing else said that `whole/` was out of date. Filling a gap had the same window.
- **Fix.** The note of how far `whole/` has come is reset before either.
- **Also.** A `Stored` within a list or dict was published as its addresses. It is refused now.
- **Test.** `test_late_files_reach_whole_although_their_fetch_is_cut_short` in `tests/client/test_stored_files.py`.
