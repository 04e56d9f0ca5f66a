"""Decides which commands may run: those whose effects a snapshot can hold."""

import functools
import re
import tomllib
from collections.abc import Collection
from importlib import resources
from typing import Any

from lockstep import ProgramError
from lockstep.apps.lammps import shell

_STYLE_PLACES = {
    **dict.fromkeys(("fix", "compute", "dump"), 3),
    **dict.fromkeys(("region", "variable"), 2),
    **dict.fromkeys(("atom_style", "min_style", "run_style", "kspace_style", "pair_style"), 1),
    **{f"{kind}_style": 1 for kind in ("bond", "angle", "dihedral", "improper")},
}
_BUILT_IN = (
    "bond_write",
    "box",
    "package",
    "suffix",
    "reset_atom_ids",
    "reset_ids",
    "reset_mol_ids",
)
"""Further commands that LAMMPS does not list as styles."""
_CATEGORIES = {"min_style": "minimize", "run_style": "integrate"}
_VARIANT = re.compile(r"/(omp|opt|gz)$")
_SEEN_BY_OMP = (
    *("pair_style", "pair_modify", "kspace_style", "kspace_modify", "neighbor", "neigh_modify"),
    *("atom_modify", "comm_modify", "comm_style", "fix_modify"),
)
_KEYWORD = re.compile(r"(?!(yes|no|on|off|true|false|v_\w+)$)[a-z][\w/]*")
_NAMES_AFTER = {
    **dict.fromkeys(("temp", "press", "dilate", "include", "first"), 1),
    **dict.fromkeys(("molecule/intra", "molecule/inter"), 1),
    "group": 2,
}
"""So many words after a keyword are the names of groups or computes."""

_OUTSIDE = "a step may run on any node, and more than once"
_CLOCK = "the result would depend on the clock or the machine"
_NEVER = {
    **dict.fromkeys(
        ("neb", "neb/spin", "prd", "tad", "partition", "temper", "temper/npt", "temper/grem"),
        "it needs MPI partitions that talk to each other, and replicas here are independent. "
        "Run it in plain LAMMPS",
    ),
    **dict.fromkeys(("hyper", "rerun"), "it cannot be cut into steps. Run it in plain LAMMPS"),
    **dict.fromkeys(
        ("shell", "geturl", "mdi", "fix imd", "fix ipi"),
        f"{_OUTSIDE}. Do that before or after the run",
    ),
    **dict.fromkeys(
        (
            *("python", "variable python", "pair_style python", "fix python/invoke"),
            *("fix python/move", "package gpu", "fix external", "fix colvars", "fix lb/fluid"),
        ),
        "it keeps state outside LAMMPS, where a snapshot cannot save it. Run it in plain LAMMPS",
    ),
}
_REFUSED = {
    **_NEVER,
    **dict.fromkeys(("variable timer", "fix tune/kspace"), f"{_CLOCK}. Remove it"),
    "variable getenv": f"{_OUTSIDE}. Set the value under [variables] in the run file",
}
_TIMINGS = re.compile(r"\b(cpu|tpcpu|spcpu|cpuuse|cpuremain|timeremain)\b")
_NOT_A_KEYWORD = re.compile(r"\bis_\w+\([^)]*\)|\$\{\w+\}|\b(count|mass|charge|.cm|ke)\(\w+")
_CLOCK_WORDS = {
    **dict.fromkeys(("variable equal", "variable vector", "variable atom"), _TIMINGS),
    "timer": re.compile(r"\b(timeout)\b(?! +(off|unlimited))"),
    "fix halt": re.compile(r"\b(tlimit|diskfree)\b"),
}


@functools.cache
def listed(*names: str) -> frozenset[str]:
    """What some tables of tested.toml hold, as `features_of` names them."""
    tables = tomllib.loads(resources.files(__package__).joinpath("tested.toml").read_text())
    return frozenset(
        f"{command} {style}".removeprefix("commands ")
        for name in names
        for command, styles in tables[name].items()
        for style in styles.split()
    )


def features_of(words: list[str], lammps: Any) -> list[str]:
    """A command's name, or its name with each style that it chooses, such as `fix nve`."""
    name, place = words[0], _STYLE_PLACES.get(words[0])
    if name == "write_dump" and len(words) > 2:
        return [name, f"dump {_VARIANT.sub('', words[2])}"]
    if name in ("package", "suffix") and "gpu" in words[1:3]:
        return ["package gpu"]
    if place is None:
        return [name]
    styles = words[place : place + 1]
    if styles and styles[0].startswith("hybrid"):
        styles += [word for word in words[place + 1 :] if _exists(name, word, lammps)]
    return [f"{name} {_VARIANT.sub('', style)}" for style in styles if style != "none"]


def keywords_of(words: list[str], lammps: Any) -> list[str]:
    """The settings that an `omp` style must know of, such as `pair_modify shift`."""
    name, features = words[0], features_of(words, lammps)
    if name == "fix" and features and _exists(name, f"{features[0][4:]}/omp", lammps):
        arguments = words[4:]
    elif name in _SEEN_BY_OMP:
        arguments = words[2:] if name in ("fix_modify", "kspace_style") else words[1:]
    else:
        return []
    keywords, names = list[str](), 0
    for word in arguments:
        is_style = name.startswith("pair_") and _exists("pair_style", word, lammps)
        is_style &= name == "pair_style" or keywords[-1:] == ["pair"]
        if not names and not is_style and _KEYWORD.fullmatch(word):
            keywords.append(word)
        names = (
            names - 1 if names else _NAMES_AFTER.get(word, 0) * (name != "fix" or word != "temp")
        )
    return [f"{name} {word}" for word in keywords]


def check(words: list[str], lammps: Any, allowed: Collection[str]) -> None:
    """`allowed` are features that the run file has taken on trust."""
    if words[0] == "shell" and shell.is_harmless(words[1:]):
        return
    for feature in features_of(words, lammps):
        if feature in allowed and feature not in _NEVER:
            continue
        if reason := _REFUSED.get(feature):
            raise ProgramError(f"`{feature}` is not supported: {reason}")
        pattern = _CLOCK_WORDS.get(feature) or _CLOCK_WORDS.get(words[0])
        arguments = words[3:] if words[0] in _STYLE_PLACES else words
        if pattern and (found := pattern.search(_NOT_A_KEYWORD.sub("", " ".join(arguments)))):
            raise ProgramError(f"`{found[1]}` is not supported: {_CLOCK}. Remove it")
        if feature in listed("threaded") or feature in _BUILT_IN or "$" in feature:
            continue
        name, _, style = feature.partition(" ")
        if not _exists(name if style else "command", style or name, lammps):
            raise ProgramError(f"this LAMMPS has no `{feature}`: check its spelling and package")


def _exists(command: str, style: str, lammps: Any) -> bool:
    category = _CATEGORIES.get(command, command.removesuffix("_style"))
    return command == "variable" or bool(lammps.has_style(category, style))
