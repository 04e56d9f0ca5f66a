"""Compares programs' identities, of which the stored one may be an earlier release's."""

import re
from collections.abc import Mapping

from lockstep.protocol.gang import RANKS

# Until 0.3.0 it tied a script to one release of LAMMPS. Each snapshot now names its own build.
_RETIRED = {"lammps format": "lammps version"}
_STEPS_ASKED = "steps asked for"  # Of a program that cannot have as many. It may always change.
_READ = "frames to read"  # Of a series that may grow. Its program checks the earlier ones.
_LATER = re.compile(r".* from step (\d{1,18})")


def has_fixed_ranks(identity: Mapping[str, str]) -> bool:
    """Before 0.8.0, each replica of a script on LAMMPS was a task. It goes on as one rank."""
    return RANKS in identity or "lammps format" in identity


def asks_for_more_steps(old: Mapping[str, str], new: Mapping[str, str]) -> bool:
    before, now = (each.get(_STEPS_ASKED, "").zfill(20) for each in (old, new))
    return now > before


def changed_names(
    old: Mapping[str, str], new: Mapping[str, str], done: int | None = None
) -> list[str]:
    """With so many steps `done`, a name that ends in "from step N" may change if N is to come."""
    retired = {name for marker, name in _RETIRED.items() if marker in old} | {_STEPS_ASKED, _READ}
    if "lammps format" in old:
        # Earlier releases named no input, and took fewer files along. Contents must still agree.
        retired |= {name for name in old.keys() ^ new.keys() if name.startswith(("file ", "input"))}
        retired |= {RANKS}  # Their partitions must still agree.
    if done is not None:
        later = filter(None, map(_LATER.fullmatch, {*old, *new}))
        retired |= {found[0] for found in later if int(found[1]) >= max(done, 1)}
    return sorted(name for name in {*old, *new} - retired if old.get(name) != new.get(name))
