"""What 0.10.0 has noted of a driver's files. A local run's have unsaved steps' changes."""

import hashlib
import os
import shutil
from pathlib import Path

import msgspec
from msgspec import Struct

import lockstep
from lockstep.apps.drivers import outside
from lockstep.apps.drivers.outside import Mark

_STEPS_KEPT = 8


class Notes(Struct):
    names: list[str] = []  # In the working folder.
    elsewhere: list[str] = []
    marks: dict[str, Mark] = {}  # The latest to be opened is last.
    stamps: dict[str, tuple[int, int] | None] = {}


class Names:
    """It has named the files in the working folder from there on."""

    def __init__(self, rank: lockstep.Rank) -> None:
        self._folder = rank.working_folder

    def name_of(self, path: str | Path) -> str:
        is_inside = self._folder and Path(path).is_relative_to(self._folder)
        return os.path.relpath(path, self._folder) if is_inside else str(path)

    def path_of(self, name: str) -> Path:
        return (self._folder or Path()) / name


def notes_in(saved: bytes) -> Notes:
    return msgspec.msgpack.decode(saved, type=Notes)


def lengths_in(saved: bytes, rank: lockstep.Rank) -> dict[str, int]:
    """By the files' absolute paths."""
    return {str(Names(rank).path_of(n)): each.length for n, each in notes_in(saved).marks.items()}


def take_over(rank: lockstep.Rank, saved: list[Notes]) -> list[outside.Saved]:
    """With what each rank has `saved`. Ranks have marked one file at different times."""
    pairs = (pair for each in saved for pair in each.marks.items())
    marks = dict(sorted(pairs, key=lambda pair: pair[1].length))
    for path in map(Path, saved[rank.number].elsewhere):
        if (spare := path.with_name(f".{path.name}.during-set-up")).exists():  # A start was killed.
            spare.replace(path)
    if rank.notes_folder and rank.number == rank.beside[0]:
        _undo_unsaved(rank, rank.notes_folder, saved, marks)
    return [
        outside.Saved(
            "of-0.10.0", {n: outside.File(True, True, mark=marks.get(n)) for n in e.elsewhere}
        )
        for e in saved
    ]


def _undo_unsaved(
    rank: lockstep.Rank, copies: Path, saved: list[Notes], marks: dict[str, Mark]
) -> None:
    folder, program = rank.working_folder, lockstep.unzipped_bundle().program
    assert folder and program
    known = {name for each in saved for name in each.names}
    for path in [*folder.rglob("*")]:
        name = str(path.relative_to(folder))
        is_kept = name in known or ".before-step-" in name or (program / name).exists()
        if path.is_file() and not (is_kept or path.is_symlink()):
            path.unlink()
    steps = range(rank.first_step, rank.first_step + _STEPS_KEPT)
    for name, stamp in saved[rank.number].stamps.items():
        digest = hashlib.sha256(os.fsencode(name)).hexdigest()[:32]
        found = [each for at in steps for each in sorted(copies.glob(f"{at}/{digest}-*"))]
        if found and outside.stamp_of(path := folder / name) != stamp and not path.is_dir():
            path.parent.mkdir(parents=True, exist_ok=True)
            path.unlink(missing_ok=True)
            shutil.copy2(min(found, key=lambda each: outside.stamp_of(each) != stamp), path)
    own = {name for at in rank.beside for name in saved[at].marks}
    for name in (each for each in own & known if (folder / each).is_file()):
        outside.cut_back(folder / name, marks[name])
