"""Decides which commands may run: those whose effects a snapshot can hold."""

import re
from collections.abc import Collection, Iterable
from typing import Any

from lockstep import ProgramError
from lockstep.apps.lammps.text import shell
from lockstep.apps.lammps.text.script import Line, commands_in

_STYLE_PLACES = {
    **dict.fromkeys(("fix", "compute", "dump"), 3),
    **dict.fromkeys(("region", "variable"), 2),
    **dict.fromkeys(("atom_style", "min_style", "run_style", "kspace_style", "pair_style"), 1),
    **{f"{kind}_style": 1 for kind in ("bond", "angle", "dihedral", "improper")},
}
_BUILT_IN = re.compile(
    r"(angle|bond|dihedral|improper|pair)_coeff|(bond|pair)_write|(comm|thermo)_style|"
    r"(atom|comm|compute|dump|fix|kspace|min|neigh|pair|thermo)_modify|un(compute|dump|fix)|"
    r"reset_(atoms|(atom_|mol_)?ids|timestep)|boundary|box|clear|dielectric|dimension|echo|group|"
    r"if|include|jump|label|labelmap|lattice|log|mass|molecule|neighbor|newton|next|package|print|"
    r"processors|quit|region delete|restart|special_bonds|suffix|thermo|timer|timestep|units"
)
"""The commands that LAMMPS does not list as styles."""
_CATEGORIES = {"min_style": "minimize", "run_style": "integrate"}
_VARIANT = re.compile(r"/(omp|opt|gz)$")

_OUTSIDE = "a step may run on any node, and more than once"
_CLOCK = "the result would depend on the clock or the machine"
_NEVER = {
    **dict.fromkeys(
        ("neb", "neb/spin", "prd", "tad", "partition", "temper", "temper/npt", "temper/grem"),
        "it needs MPI partitions that talk to each other, and replicas here are independent. "
        "Run it in plain LAMMPS",
    ),
    "kim query": "a node may have no network. Put its answer in the script",
    "dump_modify at": "earlier steps' frames have been published. Leave it out to append",
    **dict.fromkeys(("hyper", "rerun"), "it cannot be cut into steps. Run it in plain LAMMPS"),
    **dict.fromkeys(
        ("shell", "geturl", "mdi", "fix imd", "fix ipi"),
        f"{_OUTSIDE}. Do that before or after the run",
    ),
    **dict.fromkeys(
        (
            *("python", "variable python", "pair_style python", "fix python/invoke"),
            *("fix python/move", "package gpu", "fix external", "fix lb/fluid"),
            *("kim property", "pair_style mliap mliappy", "dump netcdf/mpiio"),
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
_VARIABLE = re.compile(r"\$\{(\w+)\}|\$(\w)|\bv_(\w+)")
_DRAWS = re.compile(r"\b(random|normal|next)\s*\(")
_COMPOSED_NAME = re.compile(r"(\bv_|\$\{)\w*\$")
_CLOCK_WORDS = {
    **dict.fromkeys(("variable equal", "variable vector", "variable atom"), _TIMINGS),
    "timer": re.compile(r"\b(timeout)\b(?! +(off|unlimited))"),
    "fix halt": re.compile(r"\b(tlimit|diskfree)\b"),
}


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


def is_known(words: list[str], lammps: Any) -> bool:
    """Whether LAMMPS has the command and its style. A hybrid's others cannot be told from words."""
    name, *style = words[:1] + words[_STYLE_PLACES.get(words[0], len(words)) :][:1]
    if _BUILT_IN.fullmatch(" ".join([name, *style])) or style in (["none"], ["delete"]):
        return True
    if style and style[0].startswith("hybrid"):
        return False
    return _exists(name, style[0], lammps) if style else _exists("command", name, lammps)


def _uses(words: list[str]) -> list[str]:
    """Keywords that count as features."""
    match words:
        case ["kim", use, *_]:
            return [f"kim {use}"]
        case ["pair_style", *rest] if "mliappy" in rest:
            return ["pair_style mliap mliappy"]
        case ["dump_modify", _, *rest] if ("append", "at") in zip(rest, rest[2:], strict=False):
            return ["dump_modify at"]
    return []


def only_printed(lines: Iterable[Line]) -> set[str]:
    """The variables that may read the clock, as `v_name`: their values go only into text."""
    defined, used = dict[str, set[str]](), set[str]()
    for words in (each for line in lines for each in commands_in(line.code)):
        text = " ".join(words)
        if _COMPOSED_NAME.search(text):
            return set()
        names = {"".join(each) for each in _VARIABLE.findall(text)}
        if words[0] == "variable" and words[2:3] == ["equal"] and "$" not in words[1]:
            defined.setdefault(words[1], set()).update(names)
        elif words[0] != "print" and (words[0], words[3:4]) != ("fix", ["print"]):
            used |= names | {*words[3:4] * (words[2:3] == ["format"])}
        else:  # But for the text itself.
            rest = words[2:] if words[0] == "print" else [*words[:5], *words[6:]]
            used |= {"".join(each) for each in _VARIABLE.findall(" ".join(rest))}
    while more := {name for each in used for name in defined.get(each, ())} - used:
        used |= more
    return {f"v_{name}" for name in defined.keys() - used}


def drawing(lines: Iterable[Line]) -> set[str]:
    """The variables whose evaluation uses up random numbers or lines of a file, as `v_name`."""
    commands = (each for line in lines for each in commands_in(line.code))
    formulas = [(f"v_{w[1]}", " ".join(w[3:])) for w in commands if w[0] == "variable" and w[3:]]
    found = {name for name, text in formulas if _DRAWS.search(text)}
    while more := {name for name, text in formulas if found & {*re.findall(r"\w+", text)}} - found:
        found |= more
    return found


def check(words: list[str], lammps: Any, allowed: Collection[str]) -> None:
    """`allowed` are features that the run file has taken on trust, and `only_printed` variables."""
    if words[0] == "shell" and shell.is_harmless(words[1:]):
        return
    if words[0] == "variable" and words[2:3] == ["equal"] and f"v_{words[1]}" in allowed:
        return
    for feature in [*filter(_NEVER.__contains__, _uses(words)), *features_of(words, lammps)]:
        if feature in allowed and feature not in _NEVER:
            continue
        if reason := _REFUSED.get(feature):
            raise ProgramError(f"`{feature}` is not supported: {reason}")
        pattern = _CLOCK_WORDS.get(feature) or _CLOCK_WORDS.get(words[0])
        arguments = words[3:] if words[0] in _STYLE_PLACES else words
        if pattern and (found := pattern.search(_NOT_A_KEYWORD.sub("", " ".join(arguments)))):
            raise ProgramError(f"`{found[1]}` is not supported: {_CLOCK}. Remove it")
        if _BUILT_IN.fullmatch(feature) or "$" in feature:
            continue
        name, _, style = feature.partition(" ")
        if not _exists(name if style else "command", style or name, lammps):
            raise ProgramError(f"this LAMMPS has no `{feature}`: check its spelling and package")


def _exists(command: str, style: str, lammps: Any) -> bool:
    category = _CATEGORIES.get(command, command.removesuffix("_style"))
    return command == "variable" or bool(lammps.has_style(category, style))
