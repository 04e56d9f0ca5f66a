"""Tells the fixes and pair styles that are known to act alike whatever the length of the run."""

import re
from pathlib import Path

from lockstep.apps.lammps.image import Instance, ranks

_STEADY = re.compile(
    r"nve(/sphere|/limit)?|shake|rattle|setforce|addforce|aveforce|momentum|recenter|enforce2d|"
    r"indent|efield|gravity|viscous|spring(/self)?|wall/(reflect|lj\d+|harmonic|morse|region)|"
    r"qeq/\S+|reaxff/\w+|ave/\S+|print|balance|property/atom|store/\w+|box/relax"
)
_THERMOSTAT = re.compile(r"dpd\S*/tstat(/\w+)?")
_NOSE_HOOVER = re.compile(r"(rigid/)?(nvt|npt|nph|nve)(/small)?")
_FIRST_TARGET_AT = {"langevin": 0, "temp/berendsen": 0, "temp/csvr": 0, "temp/rescale": 1}
_TARGETS = ("temp", "langevin", "iso", "aniso", "tri", "x", "y", "z", "xy", "xz", "yz")
_INFO = "lockstep-styles"


def is_pair_style_steady(words: list[str]) -> bool:
    """Those that end in `tstat` have two temperatures, also within a hybrid.
    Those of a restart file are unknown."""
    if any("read_restart" in word for word in words):
        return False
    places = (at for at, word in enumerate(words) if _THERMOSTAT.fullmatch(word))
    return all(words[at + 1 : at + 2] == words[at + 2 : at + 3] for at in places)


def is_steady(style: str, arguments: list[str]) -> bool:
    if _NOSE_HOOVER.fullmatch(style):
        pairs = enumerate(zip(["", *arguments], arguments, strict=False), 1)
        places = [at for at, (before, word) in pairs if word in _TARGETS and before != "couple"]
    elif style in _FIRST_TARGET_AT:
        places = [_FIRST_TARGET_AT[style]]
    else:
        return bool(_STEADY.fullmatch(style))
    return all(arguments[at : at + 1] == arguments[at + 1 : at + 2] for at in places)


def has_pair_thermostat(instance: Instance) -> bool:
    """Whether the present pair style is one that ends in `tstat`, or a hybrid with one."""
    undo, styles = instance.undoer(), ""
    try:
        with instance.files.streams.unwritten(), instance.files.passing(_INFO):
            instance.lammps.command(f"info system out overwrite {_INFO}")
            styles = "" if ranks.number() else Path(_INFO).read_text(errors="replace")
    finally:
        undo()
    return ranks.anywhere(bool(_THERMOSTAT.search(styles)))
