# A notebook's run went on with another input file

- **Found by** a model tester of the clients.
- **It showed** as one trajectory made from two tables, after a cell was edited and run again.
- **Cause.** A `Program` object carries every input that its process has named, so the second file seemed only to be added.
- **Fix.** The manifest marks the inputs that the pickle does not mention. One that it mentions no more counts as dropped. It costs one pass over the pickle.
  A file that only the script reads is a value of the program, which a resume may change.
- **Found later,** by a model tester of this fix: a run of 0.5.0 was refused when an input was added, since all its inputs seemed mentioned. Such a manifest now keeps the old rule.
- **Test.** `test_an_input_in_place_of_another_is_noticed_within_one_process` in `tests/bundle/test_what_a_script_sets_up.py`.
