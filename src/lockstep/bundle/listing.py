"""Lists the files that a program can name with `input_file`."""

import glob
import os
from fnmatch import fnmatchcase
from pathlib import Path, PurePath
from typing import NamedTuple

from lockstep.bundle import findings, loading


class Unzipped(NamedTuple):
    folder: Path | None
    """It has the program and its inputs, and its name changes with them. None unless on a node."""
    program: Path | None
    """The folder within it that has the program's own file."""
    digests: dict[str, str]
    """Of the inputs, by the names that the program gave `input_file`."""


def unzipped_bundle() -> Unzipped:
    """What has travelled to this node."""
    if not (findings.unzipped and (manifest := loading.origin.earlier)):
        return Unzipped(None, None, {})
    digests = {name: each.xxh3_128 for name, each in manifest.inputs.items()}
    return Unzipped(findings.unzipped, (findings.unzipped / manifest.entry).parent, digests)


def program_folder() -> Path:
    """Where the relative paths of `input_file` start. A node has only the files that travelled."""
    return loading.origin.folder if loading.under_way else Path.cwd()


def input_names(pattern: str, folder: str | os.PathLike[str] = "") -> list[str]:
    """The files that match a shell pattern, as named from `folder`. They do not travel yet.

    `folder` starts where the paths of `input_file` do. A node sees only the files that travelled.
    """
    origin = loading.origin
    root = program_folder() / loading.expanded(folder)
    names = glob.glob(pattern, root_dir=root, include_hidden=True)  # noqa: PTH207 (may be absolute)
    found = {name for name in names if (root / name).is_file()}
    if loading.under_way and origin.has_travelled:
        # Files keep their places beside the program, but an absolute path is only a name here.
        travelled = {*origin.inputs.values()}
        found = {name for name in found if (root / name).resolve() in travelled}
        found.update(filter(None, (_as_listed(name, pattern, folder) for name in origin.inputs)))
    elif loading.under_way and origin.earlier:
        listed = {name: _as_listed(name, pattern, folder) for name in origin.earlier.inputs}
        found.update(each for name, each in listed.items() if each and loading.moved_to(name))
    return sorted(found)


def _as_listed(name: str, pattern: str, folder: str | os.PathLike[str]) -> str:
    """What `glob` would call the file that was given this name, or nothing if it does not match."""
    start = PurePath("/" if pattern.startswith("/") else folder).parts
    parts, pieces = PurePath(name).parts, pattern.split("/")
    places = [at for at, piece in enumerate(pieces) if piece not in ("", ".")]
    if parts[: len(start)] != start or len(parts) != len(start) + len(places):
        return ""
    for at, part in zip(places, parts[len(start) :], strict=True):
        if part != pieces[at] and (part in ("/", "..", "~") or not fnmatchcase(part, pieces[at])):
            return ""
        pieces[at] = part
    return "/".join(pieces)
