"""written/: the changes of a gang's working folder that its results have, in their order.

Those are the record. A file that does not come out with its checksum is made again from them all.
"""

import contextlib
import json
import logging
import os
import shutil
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path, PurePath

import msgspec
from msgspec import Struct

from lockstep import durable
from lockstep.errors import check_format
from lockstep.output import folder, left_step, recipes
from lockstep.output.recipes import Checksum, Recipe
from lockstep.protocol.file_changes import with_suffix

log = logging.getLogger(__name__)

_FORMAT = 2
_DRAFT = ".lockstep-draft"
_OF_RANKS = folder.NOTES_OF_RANKS[-1]  # While it exists, written/ is what ranks have filled.


class _Progress(Struct):
    step: int = -1
    names: set[str] = set()  # The other files in the folder are the user's.
    stamps: dict[str, list[int]] = {}  # The size and time of each that is right after that step.
    lacking: set[str] = set()  # Those whose earlier changes the folder has not.
    has_left: bool = False  # It also has the changes of a step that the ranks left.
    format: int = _FORMAT


class RanksFiles:
    def __init__(self, out: Path) -> None:
        self._out, self._folder, self._progress = out, out / folder.WRITTEN, _read_progress(out)
        self._has_looked = self._has_displaced = False
        self._checksums = defaultdict[str, Checksum](Checksum)  # Of the files that grow.

    def catch_up(self, again: bool = False) -> None:
        """With results.jsonl. `again` is for when that has changed other than at its end."""
        progress, last = self._progress, folder.last_step(self._out)
        again |= last < progress.step or not (self._has_looked or self._is_as_left())
        again |= progress.has_left and last > progress.step
        after = -1 if again else progress.step
        due, is_complete = recipes.read(self._out, after, () if again else None)
        if self._has_looked:  # No crash can explain a change since then.
            progress.names -= {name for name in due if self._is_edited(name)}
        self._has_looked, self._has_displaced = True, False
        progress.has_left = (
            left_step.file_in(self._out).exists() if after < 0 else progress.has_left
        )
        if due:
            self._put_away_files_of_ranks()
        if new := {name for name in due.keys() - progress.names if not self._exists(name)}:
            progress.names |= new
            self._note_progress()  # So that no crash makes them pass for the user's.
        stale = progress.names - due.keys() if again and is_complete else set()
        progress.lacking -= stale
        gone = stale.union(name for name, recipe in due.items() if not recipe.change.digest)
        for name in sorted(gone, reverse=True):
            self._remove(name, due[name].change.link if name in due else None)
        wrong = self._make_all(due, last, builds_on_folder=after >= 0)
        if retried := wrong if again else wrong - progress.lacking:
            sources = (os.fsdecode(due[name].change.source) for name in retried)
            whole = recipes.read(self._out, -1, {*retried, *sources})[0]
            wrong -= retried - self._make_all({n: whole[n] for n in retried}, last, False)
        for name in sorted(wrong - progress.lacking):
            log.warning("%s/%s lacks steps that this folder has not", folder.WRITTEN, name)
        progress.lacking = (progress.lacking - due.keys()) | wrong
        progress.names -= {name for name in wrong if not self._exists(name)}
        progress.step = last
        if due or stale or (again and progress.names):
            self._sync({*due, *stale})
            self._note_progress()
        if self._has_displaced and not again:
            self.catch_up(again=True)

    def forget(self) -> None:
        """Before an earlier step gets its changes, so that no crash leaves those out."""
        self._progress.step = -1
        if (self._out / folder.APPLIED).exists():
            self._note_progress()

    def _is_as_left(self) -> bool:
        """A file that somebody has changed since then is theirs, unless a crash may explain it."""
        progress = self._progress
        others = {name for name, was in progress.stamps.items() if _stamp(self._path(name)) != was}
        if others:
            due = recipes.read(self._out, progress.step, ())[0]
            progress.names -= {n for n in others - due.keys() if self._exists(n)}
        return not others and all(map(self._exists, progress.names))

    def _is_edited(self, name: str) -> bool:
        was = self._progress.stamps.get(name)
        return was is not None and self._exists(name) and _stamp(self._path(name)) != was

    def _note_progress(self) -> None:
        progress = self._progress
        fields = msgspec.structs.asdict(progress) | {"format": _FORMAT}
        fields |= {"names": sorted(progress.names), "lacking": sorted(progress.lacking)}
        durable.replace_file(self._out / folder.APPLIED, json.dumps(fields).encode())

    def _put_away_files_of_ranks(self) -> None:
        """The first step after an upgrade has them all, without what unsaved steps had added."""
        if (self._out / _OF_RANKS).exists():
            for path in [*self._folder.glob("*")]:
                _move(path, self._out / folder.UNSAVED / folder.WRITTEN / path.name)
            self._note_progress()
            for name in folder.NOTES_OF_RANKS:
                if (path := self._out / name).is_dir():
                    shutil.rmtree(path)
                else:
                    path.unlink(missing_ok=True)

    def _path(self, name: str) -> Path:
        return self._folder / name

    def _exists(self, name: str) -> bool:
        """Not behind a link, which could lead anywhere."""
        return _is_within(self._folder, name) and os.path.lexists(self._path(name))

    def _remove(self, name: str, link: bytes | None) -> None:
        """Unless it is to be that `link` or folder, and is so already. A folder keeps its files."""
        progress, path = self._progress, self._path(name)
        if name in progress.names and self._exists(name) and not _is_shaped(path, link):
            if not _is_shaped(path, b""):
                path.unlink()
            elif not any(path.iterdir()):
                path.rmdir()
        progress.stamps.pop(name, None)
        self._checksums.pop(name, None)
        if link is None:
            progress.names.discard(name)

    def _make_all(self, due: dict[str, Recipe], step: int, builds_on_folder: bool) -> set[str]:
        """Returns those that it could not. Copies come first, while their sources are unchanged."""
        wrong = set()
        for name in sorted(due, key=lambda name: (due[name].base in (name, None), name)):
            if (link := due[name].change.link) is not None:
                self._make_shape(name, link, step)
            elif due[name].change.digest and not self._make(
                name, due[name], step, builds_on_folder
            ):
                wrong.add(name)
        return wrong

    def _make_shape(self, name: str, link: bytes, step: int) -> None:
        if not (self._exists(name) and _is_shaped(path := self._path(name), link)):
            self._make_way(name, step)
            self._set_aside(name, step)
            path = self._path(name)
            path.symlink_to(os.fsdecode(link)) if link else path.mkdir()
        self._progress.names.add(name)

    def _make(self, name: str, recipe: Recipe, step: int, builds_on_folder: bool) -> bool:
        progress, path, base = self._progress, self._path(name), self._base_of(name, recipe)
        is_file = self._exists(name) and _stamp(path) is not None
        is_ours = is_file and name in progress.names
        if not (is_file and recipe.fits(path)):
            base = base if builds_on_folder or recipe.base != name else None
            if not (is_ours and base == path and recipe.add_to(path, self._checksums[name])):
                self._checksums.pop(name, None)
                progress.stamps |= {name: _stamp(path) or []} if is_ours else {}
                is_hopeless = builds_on_folder and name in progress.lacking
                if is_hopeless and not (base or recipe.may_be_whole):
                    return False
                self._folder.mkdir(exist_ok=True)
                if not recipe.make(draft := self._folder / _DRAFT, base):
                    draft.unlink()
                    return False
                self._make_way(name, step)
                if not is_ours:
                    self._remove(name, None)
                    self._set_aside(name, step)
                draft.replace(path)
        if bool((mode := path.stat().st_mode) & 0o100) != recipe.change.is_executable:
            path.chmod(mode | 0o100 if recipe.change.is_executable else mode & ~0o111)
        progress.names.add(name)
        progress.stamps[name] = _stamp(path) or []
        return True

    def _base_of(self, name: str, recipe: Recipe) -> Path | None:
        if recipe.base is None:
            return None
        homes = [self._folder, self._out / folder.UNSAVED / folder.WRITTEN][
            : 1 + (recipe.base != name)
        ]
        found = (home / recipe.base for home in homes if _is_within(home, recipe.base))
        return next((path for path in found if _stamp(path)), None)

    def _make_way(self, name: str, step: int) -> None:
        self._folder.mkdir(exist_ok=True)
        for parent in map(str, reversed(PurePath(name).parents[:-1])):
            if not _is_shaped(self._path(parent), b""):
                self._set_aside(parent, step)
                self._path(parent).mkdir()

    def _set_aside(self, name: str, step: int) -> None:
        """Whatever has that name."""
        if self._exists(name):
            aside = with_suffix(os.fsencode(name), f".before-step-{step}-{os.urandom(2).hex()}")
            self._path(name).rename(self._path(os.fsdecode(aside)))
            progress = self._progress
            within = {each for each in progress.names if each.startswith(f"{name}/")}
            self._has_displaced |= bool(within)
            progress.names -= {name, *within}
            progress.stamps = {
                n: each for n, each in progress.stamps.items() if n in progress.names
            }

    def _sync(self, names: set[str]) -> None:
        for name in names.union(*(map(str, PurePath(name).parents) for name in names)):
            if self._exists(name) and not self._path(name).is_symlink():
                durable.sync(self._path(name))
        durable.sync(self._out)


def flaws(out: Path, reads: bool) -> Iterator[str]:
    """Of the names that the folder's changes give in full. Unless it `reads`, it compares sizes."""
    progress, home = _read_progress(out), out / folder.WRITTEN
    of_gaps = progress.lacking - recipes.read(out, progress.step, ())[0].keys()
    for name, recipe in sorted(recipes.read(out, -1, ())[0].items()):
        path, change = home / name, recipe.change
        if not (change.digest or change.link is not None) or name in of_gaps:
            continue
        if not (_is_within(home, name) and os.path.lexists(path)):
            yield f"{folder.WRITTEN}/{name} is missing"
            continue
        if change.link is not None:
            is_right = _is_shaped(path, change.link)
        else:
            stamp = _stamp(path)
            is_right = bool(stamp and (recipe.fits(path) if reads else stamp[0] == change.nbytes))
        if not is_right:
            yield f"{folder.WRITTEN}/{name} is not what its steps made"


def move_aside(out: Path, draft: Path) -> None:
    """The files that the steps in the `draft` have changed. They are then made again without."""
    names, home = _read_progress(out).names, out / folder.WRITTEN
    for name in sorted(recipes.read(draft, -1, ())[0].keys() & names):
        if _is_within(home, name) and (_stamp(home / name) or (home / name).is_symlink()):
            _move(home / name, draft / folder.WRITTEN / name)


def _read_progress(out: Path) -> _Progress:
    try:
        progress = msgspec.convert(json.loads((out / folder.APPLIED).read_text()), _Progress)
    except (FileNotFoundError, ValueError):
        return _Progress()
    check_format(max(progress.format, _FORMAT), _FORMAT, str(out / folder.APPLIED))
    return progress


def _move(source: Path, target: Path) -> None:
    target.parent.mkdir(parents=True, exist_ok=True)
    shutil.move(source, target)  # Users link written/ to other disks.
    durable.sync(target.parent)


def _is_within(home: Path, name: str) -> bool:
    return all(_is_shaped(home / parent, b"") for parent in PurePath(name).parents[:-1])


def _is_shaped(path: Path, link: bytes | None) -> bool:
    """Whether it is a link with that text, or for an empty one a folder."""
    if path.is_symlink():
        return os.readlink(os.fsencode(path)) == link  # noqa: PTH115
    return link == b"" and path.is_dir()


def _stamp(path: Path) -> list[int] | None:
    """Of a regular file."""
    with contextlib.suppress(FileNotFoundError, NotADirectoryError):
        if path.is_file() and not path.is_symlink():
            return [(found := path.stat()).st_size, found.st_mtime_ns]
    return None
