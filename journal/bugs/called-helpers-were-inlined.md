# Helpers that were meant to be called were copied into each caller

- **Found by** asking why the learned kernel is the slowest to compile.
- **It showed** only as time: 11.1 s in place of 9.2 for that kernel, on a crowded core.
- **Cause.** When helpers got their common options, `inlined` stopped passing on its `forceinline`.
- **Fix.** It passes it on again. Two small functions that every bond may need are now marked as inlined, since YBCO lost 6% by calling them.
- **Test.** None, since no digit depends on it.
