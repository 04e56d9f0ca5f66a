# A notebook factory's task lacked a submodule

**Found by** an independent test of the fixes.

**How it showed.** After `import ase.build`, the run failed since `ase` had no such attribute.

**Cause.** cloudpickle looks for submodules only in a function's own code, and a factory's tasks are code within that.

**Fix.** `Sender` adds those that the inner code names.

**Test.** `test_a_factorys_task_has_the_submodules_of_its_script` in `tests/bundle/test_captured_once.py`.
