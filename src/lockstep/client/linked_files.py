"""Users link frames/ and the like to other disks, and a copy of the output folder has that link.

So the place that it leads to names the one output folder that may write there.
"""

import os
from contextlib import suppress
from pathlib import Path

from lockstep import durable
from lockstep.client import folder
from lockstep.errors import LockstepError

OWNER = ".lockstep-owner"


def claim(out: Path) -> None:
    """A move keeps the folder's inode, and a restore from a backup keeps its path."""
    for link in (out / name for name in folder.FILE_FOLDERS):
        if not (link.is_symlink() and link.is_dir()):
            continue
        ours = [b"%d" % (out / folder.HIDDEN).stat().st_ino, os.fsencode(out.resolve())]
        owner = []
        with suppress(FileNotFoundError):
            owner = (link / OWNER).read_bytes().split(b" ", 1)
        if owner and set(owner).isdisjoint(ours) and has_files(link):
            raise LockstepError(
                f"{link} leads to the files of {os.fsdecode(owner[-1])}: replace that link by a "
                f"copy of them. If this is that very folder, delete {link / OWNER}"
            )
        if owner != ours:
            durable.replace_file(link / OWNER, b" ".join(ours))


def has_files(place: Path) -> bool:
    """For one of the folders of files. That of snapshots has a common name, and others use it."""
    names = (path.name for path in place.glob("step-*" if place.name == folder.SNAPSHOTS else "*"))
    return any(name != OWNER for name in names)
