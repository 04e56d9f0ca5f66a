# Long headers, YAML averages and .lzma dumps were damaged

- **Found by** an independent test of scripts.
- **It showed** as zeros from byte 4,096 of an `overwrite` file, a missing `...`, and an archive that `xz` called corrupt.
- **Cause.** An image kept 4,096 bytes of an open file. Nothing destroyed the fixes at the script's end. Each step begins a new compressed stream, and that format holds only one.
- **Fix.** An image keeps all that a fix wrote while it was defined. At the script's end a copy of LAMMPS is cleared, and what that writes is published, and taken back if the script is extended. A YAML average is left to LAMMPS, since `md` wrote plain rows into it. A `.lzma` dump that stays open is refused: one stream would need the whole dump in every snapshot, or packing it anew in every step.
- **Test.** `test_the_files_are_those_of_lammps` in `tests/apps/lammps/test_lammps_written_files.py`. Also `test_an_average_in_yaml_is_yaml`, `test_what_cannot_arrive_whole_is_refused` and the test of an extended script there.
- **Cost.** One more copy of LAMMPS's memory in the last step, if a fix has a file open.
