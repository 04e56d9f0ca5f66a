# From Python 3.13 on, a library's setting was lost in silence

- **Found by** an independent test of outside tools.
- **It showed** as a task that saw Matplotlib's default, after `with Pool() as pool: pool.submit(configure, 300)`.
- **Cause.** Python fuses two uses of local variables on one line into one instruction, which has only the first's position. The reader finds a call's function by its position.
- **Fix.** Such an instruction is read as two, and the second begins where the instruction that uses it does.
- **Test.** `tests/bundle/test_hidden_settings.py`, on Python 3.13 or later.
