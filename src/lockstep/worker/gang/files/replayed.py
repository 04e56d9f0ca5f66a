"""Keeps the folders and links of the steps that ranks replay out of their way until then."""

import os
from collections.abc import Mapping
from pathlib import Path

from lockstep.protocol.gang import WORKING_PREFIX
from lockstep.protocol.saved_folder import Entry, Kind
from lockstep.worker.gang.files.tree import Tree


class Replayed:
    """A replay may make them again, or leave them out."""

    def __init__(self, tree: Tree, entries: Mapping[bytes, Entry], first_step: int) -> None:
        shapes = ((n, each) for n, each in entries.items() if each.kind in (Kind.FOLDER, Kind.LINK))
        self._later = sorted((name, each.born) for name, each in shapes if each.born >= first_step)
        self._tree, self._step = tree, first_step
        self._hidden: list[tuple[Path, Path]] = []

    def hide(self, has_ended_step: bool = False) -> None:
        self._step += has_ended_step
        self._later = [(name, born) for name, born in self._later if born >= self._step]
        for number, (name, _) in reversed([*enumerate(self._later)]):
            if os.path.lexists(path := self._tree.path_of(name)):
                (home := self._tree.top / f"{WORKING_PREFIX}later").mkdir(exist_ok=True)
                self._hidden.append((path.rename(home / f"{self._step}-{number}"), path))

    def bring_back(self) -> None:
        """What the ranks have made again stays, since they may have it open."""
        while self._hidden:
            source, target = self._hidden.pop()
            if os.path.lexists(target):
                self._later = [e for e in self._later if self._tree.path_of(e[0]) != target]
            _merge(source, target)


def _merge(source: Path, target: Path) -> None:
    if not os.path.lexists(target):
        target.parent.mkdir(parents=True, exist_ok=True)
        source.rename(target)
    elif all(each.is_dir() and not each.is_symlink() for each in (source, target)):
        for each in [*source.iterdir()]:
            _merge(each, target / each.name)
