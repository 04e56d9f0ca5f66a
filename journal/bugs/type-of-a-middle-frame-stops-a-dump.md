# A type that only a few frames of a large dump had stopped its run

- **Found by** a reading of the code.
- **It showed** as a failure at the first such frame.
- **Cause.** Only 100 MB of frames were searched, since every node repeats the search.
- **Fix.** The start reads the types of all frames once, and notes the highest in the run's identity, where nodes and resumes find it. `render` searches the sample and its own frame.
- **Test.** `test_a_type_may_be_in_one_frame_of_a_large_dump` in `tests/apps/dump/test_what_a_dump_tells.py`.
- **Cost.** One pass over the dump at the start, unless the run file has `type_names` or `masses`.
