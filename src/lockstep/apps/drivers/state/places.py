"""Absolute paths in a driver's state. Each start has folders of its own, on a node of its own."""

import os
from collections.abc import Mapping
from pathlib import Path

import lockstep

_MARK = "/.lockstep-{}-folder"


class Places:
    def __init__(self, rank: lockstep.Rank) -> None:
        named = {"working": rank.working_folder, "scratch": rank.scratch}
        named["program"] = lockstep.unzipped_bundle().folder  # It may hold the others.
        self.marks = {str(folder): _MARK.format(name) for name, folder in named.items() if folder}
        self._moved: dict[str, str] = {}
        self.former: dict[str, str] = {}
        """Folders of earlier starts that an engine's own memory may name, with their marks."""

    def lasting(self, text: str) -> str:
        """Without this start's folders."""
        for folder, mark in self.marks.items():
            text = text.replace(folder, mark)
        return text

    def present(self, text: str) -> str:
        for folder, mark in sorted((self.former | self.marks).items(), reverse=True):
            text = text.replace(folder, mark)
        for folder, mark in self.marks.items():
            text = text.replace(mark, folder)
        for old, new in self._moved.items():
            if text == old or text.startswith(f"{old}/"):
                return new + text[len(old) :]
        return text

    def compare(self, saved: Mapping[str, str], now: Mapping[str, str]) -> None:
        """The set-up's paths by their variables. One that this node lacks gives way to the new."""
        self._moved = {}
        pairs = {self.present(saved[name]): now[name] for name in saved.keys() & now.keys()}
        for old, new in sorted(pairs.items(), reverse=True):
            is_to_come = os.access(Path(old).parent, os.W_OK) and not os.path.lexists(new)
            if old != new and not (os.access(old, os.R_OK) or is_to_come):
                self._moved[old] = new
