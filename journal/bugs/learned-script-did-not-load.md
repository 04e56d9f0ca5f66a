# A script with a learned potential did not load from its file

A script with `pace`, `mlip` or `nep` failed at once, with a `TypeError` from `computed_once`. No release had this.

The rehearsal's findings hold the kernels' bindings, and those of learned potentials have a dict with numbers as keys. msgspec's MessagePack encoder sorts only texts.
The tests built their programs outside a load, where `computed_once` only makes the call, and the two features were written apart.

`computed_once` now sorts with `to_builtins`, which takes any key. `test_a_gang_loads_from_its_file` fails without that.
