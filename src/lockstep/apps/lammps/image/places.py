"""Gives each path that a script writes a place of its own within the working directory."""

import os
import re
from collections.abc import Mapping
from pathlib import PurePath


class Places:
    """A file is its normalised path. A place is also the file's path in whole/."""

    def __init__(self, saved: Mapping[str, str] | None = None) -> None:
        self._names = {place: os.path.normpath(name) for place, name in (saved or {}).items()}
        self._places = {name: place for place, name in self._names.items()}

    def of(self, name: str) -> str:
        name = os.path.normpath(name)
        place = self._places.get(name) or local_name(name)
        while self._names.get(place, name) != name:  # As `../x` after `/x`.
            place = f"_{place}"
        return place

    def claim(self, name: str) -> str:
        """The place of a file that is to be written, which no other path gets from now on."""
        name, place = os.path.normpath(name), self.of(name)
        if place.startswith("_"):  # Any other is the path itself.
            self._names[place], self._places[name] = name, place
        return place

    def name_at(self, place: str) -> str:
        return self._names.get(place, place)

    def saved(self) -> dict[str, str]:
        return dict(self._names)


def local_name(name: str) -> str:
    """A path's place, unless another has taken that."""
    parts = PurePath(os.path.normpath(name)).parts
    return str(PurePath(*("_" if part in ("/", "//", "..") else part for part in parts)))


def plain_name(name: str) -> str:
    """Keeps each `..`, since the folder before it may be a link."""
    return str(PurePath(name))


def ascii_name(name: str) -> str:
    """A name that LAMMPS passes on unharmed, and that `true_name` turns back."""
    return re.sub(r"[^\0-\x7f]", lambda match: f"+U{ord(match[0]):06x}", name)


def true_name(name: str) -> str:
    return re.sub(r"\+U([\da-f]{6})", lambda match: chr(int(match[1], 16)), name)
