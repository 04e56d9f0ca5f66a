"""The text of a potential's file, unless it may have been cut off inside its last number."""

import re
from pathlib import Path
from typing import NoReturn

from lockstep import ProgramError


def read(path: Path) -> str:
    return path.read_text("utf-8-sig", errors="replace")


def read_numbers(path: Path) -> str:
    """Without comments. Its writer ends each line, but so might not a script that edits it."""
    text = read(path)
    bare = re.sub("#.*", "", text)
    *before, last = (re.sub(r"\d", "0", each).lstrip("+-") for each in ["", *bare[-200:].split()])
    is_like_others = [last.replace("+", "-")] == [each.replace("+", "-") for each in before[-1:]]
    if "#" not in text.rpartition("\n")[2] and text[-1:].strip() and not is_like_others:
        refuse_cut(path, "has no line end after its last value", "; if it is whole, add one")
    return bare


def refuse_cut(path: Path, sign: str, remedy: str = "") -> NoReturn:
    """LAMMPS's code is no way out, since it would take what is left of the number."""
    raise ProgramError(f"{path.name} {sign}, so it may be cut off{remedy}")
