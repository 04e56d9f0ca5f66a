"""Keeps the files that made a folder's results in program/, where people can read them."""

import contextlib
import itertools
import shutil
from collections.abc import Iterable, Mapping
from pathlib import Path, PurePosixPath

import msgspec
import xxhash

from lockstep import durable
from lockstep.output import folder

NAME = "program"
_MARK = ".lockstep-program"
_INPUT_BYTES_MAX, _INPUTS_BYTES_MAX = 256 << 10, 4 << 20


class _Mark(msgspec.Struct):
    bundle: str
    digests: dict[str, str]


def small(sizes: Mapping[str, int]) -> list[str]:
    """The inputs to copy: scripts and functions, rather than atoms or models."""
    names = sorted((n for n in sizes if sizes[n] <= _INPUT_BYTES_MAX), key=lambda n: (sizes[n], n))
    totals = itertools.accumulate(sizes[name] for name in names)
    return [name for name, total in zip(names, totals, strict=True) if total <= _INPUTS_BYTES_MAX]


def placed(files: Mapping[str, bytes], entry: str) -> dict[str, bytes]:
    """By their paths from the `entry`'s folder on. Those outside it go to `elsewhere`."""
    home, found = PurePosixPath(entry).parent, {}
    for path in (each for each in map(PurePosixPath, files) if ".." not in each.parts):
        is_inside = path.is_relative_to(home)
        place = path.relative_to(home) if is_inside else PurePosixPath("elsewhere", *path.parts[1:])
        found[str(place)] = files[str(path)]
    return {name: data for name, data in found.items() if not name.startswith("/")}


def is_due(out: Path, bundle: str) -> bool:
    """A folder of that name that the user has made stays as it is."""
    if not (mark := _mark_in(home := out / NAME)):
        return not (home.exists() or home.is_symlink())
    return mark.bundle != bundle or not all((home / name).is_file() for name in mark.digests)


def write(
    out: Path, bundle: str, files: Mapping[str, bytes], versions: Iterable[folder.Version]
) -> None:
    """The files that it replaces stay beside it, if they are of one of those `versions`."""
    home, draft = out / NAME, out / folder.DRAFTS / NAME
    new, old, there = _Mark(bundle, _digests(files)), _mark_in(home), _digests(_files_in(home))
    shutil.rmtree(draft, ignore_errors=True)
    for name, data in {**files, _MARK: msgspec.json.encode(new)}.items():
        (draft / name).parent.mkdir(parents=True, exist_ok=True)
        durable.write_file(draft / name, data)
    if old and there == new.digests:
        (draft / _MARK).replace(home / _MARK)
        shutil.rmtree(draft)
        return
    if old:
        pairs = itertools.pairwise(versions)
        ends = [then.from_step for each, then in pairs if each.bundle == old.bundle != bundle]
        if not there.items() <= old.digests.items():
            home.rename(_unused(out, f"{NAME}.edited"))
        elif ends:
            home.rename(_unused(out, f"{NAME}.before-step-{ends[-1]}"))
        else:
            home.rename(gone := _unused(draft.parent, "earlier"))
            shutil.rmtree(gone)
    draft.rename(home)


def _mark_in(home: Path) -> _Mark | None:
    with contextlib.suppress(OSError, msgspec.DecodeError):
        return msgspec.json.decode((home / _MARK).read_bytes(), type=_Mark)
    return None


def _files_in(home: Path) -> dict[str, bytes]:
    paths = (each for each in home.rglob("*") if each.is_file() and each.name != _MARK)
    return {str(e.relative_to(home)): e.read_bytes() for e in paths if "__pycache__" not in e.parts}


def _digests(files: Mapping[str, bytes]) -> dict[str, str]:
    return {name: xxhash.xxh3_128_hexdigest(data) for name, data in files.items()}


def _unused(parent: Path, name: str) -> Path:
    paths = (parent / (f"{name}.{number}" if number else name) for number in itertools.count())
    return next(path for path in paths if not path.exists())
