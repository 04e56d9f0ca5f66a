# A `Program` object was refused if its module named an input that is a link

- **Found by** a model tester of the fixes to inputs.
- **It showed** as `model.TABLE changed since the import`, although nothing had changed. No release had it.
- **Cause.** A fix gave a loading file the link's own name. The check's import counted as such a load, while the script had been given the target.
- **Fix.** The check's import gets the script's paths. It costs nothing.
- **Test.** `test_a_modules_input_may_be_a_link` in `tests/bundle/test_changed_modules.py`.
