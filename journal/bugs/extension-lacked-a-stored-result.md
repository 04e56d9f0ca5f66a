# An extended script of `md` crashed on a result that it had stored

An independent test of scripts added lines that use `variable L0 equal $(lx)`, and got `KeyError: 0`. The analysis carried a run's last values only if some formula used them already. It now carries those of every run whose results a variable stores. A run that 0.10.0 began lacks them, so such lines are refused there before anything changes.

Tests: `test_added_lines_may_use_a_result_that_the_script_has_stored`, and the one after it.
