# Types named A and B were written as elements

- **Found by** an independent test of the analysis.
- **It showed** as a `KeyError` in ASE's reader.
- **Cause.** Any letters counted as a symbol.
- **Fix.** Only symbols of the periodic table do, in dumps and in exports.
- **Test.** `test_ase_reads_a_dump_whatever_the_types_are_called` in `tests/apps/dump/test_what_a_dump_tells.py`.
