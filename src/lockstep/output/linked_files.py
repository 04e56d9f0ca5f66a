"""Users link frames/ and the like to other disks, and a copy of the output folder has that link.

So the place that it leads to names the one output folder that may write there.
"""

import os
from contextlib import suppress
from pathlib import Path

from lockstep import durable
from lockstep.errors import LockstepError
from lockstep.output import folder

OWNER = ".lockstep-owner"


def claim(out: Path) -> None:
    for link in (out / name for name in folder.FILE_FOLDERS):
        if not (link.is_symlink() and link.is_dir()):
            continue
        if has_files(link):
            require_own(link)
        if _owner(link) != (ours := _marks(out)):
            durable.replace_file(link / OWNER, b" ".join(ours))


def require_own(place: Path) -> None:
    """Call it before each write, too: another folder may claim a place that has no files yet."""
    owner = _owner(place) if place.is_symlink() else []
    if owner and set(owner).isdisjoint(_marks(place.parent)):
        raise LockstepError(
            f"{place} leads to the files of {os.fsdecode(owner[-1])}: replace that link by a "
            f"folder of its own, with a copy of this run's files. If this is that very folder, "
            f"delete {place / OWNER}"
        )


def has_files(place: Path) -> bool:
    """For one of the folders of files. That of snapshots has a common name, and others use it."""
    names = (path.name for path in place.glob("step-*" if place.name == folder.SNAPSHOTS else "*"))
    return any(name != OWNER for name in names)


def owners(place: Path) -> list[Path]:
    """The output folder that links to it, if one has said so."""
    return [Path(os.fsdecode(each)) for each in _owner(place)[1:]]


def _marks(out: Path) -> list[bytes]:
    """A move keeps the folder's inode, and a restore from a backup keeps its path."""
    return [b"%d" % (out / folder.HIDDEN).stat().st_ino, os.fsencode(out.resolve())]


def _owner(place: Path) -> list[bytes]:
    with suppress(FileNotFoundError):
        return (place / OWNER).read_bytes().split(b" ", 1)
    return []
