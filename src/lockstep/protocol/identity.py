"""Compares programs' identities, of which the stored one may be an earlier release's."""

from collections.abc import Mapping

# Until 0.3.0 it tied a script to one release of LAMMPS. Each snapshot now names its own build.
_RETIRED = {"lammps format": "lammps version"}


def changed_names(old: Mapping[str, str], new: Mapping[str, str]) -> list[str]:
    retired = {name for marker, name in _RETIRED.items() if marker in old}
    if "lammps format" in old:
        # Earlier releases named no input, and took fewer files along. Contents must still agree.
        retired |= {name for name in old.keys() ^ new.keys() if name.startswith(("file ", "input"))}
    return sorted(name for name in {*old, *new} - retired if old.get(name) != new.get(name))
