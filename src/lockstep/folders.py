"""Finds and removes folders that others have named or filled."""

import contextlib
import os
import shutil
from pathlib import Path


def resolved(name: str) -> Path:
    """Without `~`, variables and links."""
    return Path(os.path.realpath(os.path.expanduser(os.path.expandvars(name))))  # noqa: PTH111


def remove_tree(top: Path, ignore_errors: bool = False) -> None:
    """Unlike `shutil.rmtree`, also empties the folders that their owner has made read-only."""
    _open_up(top)
    for parent, folders, _ in os.walk(top):
        for name in folders:
            _open_up(Path(parent, name))
    shutil.rmtree(top, ignore_errors)


def _open_up(folder: Path) -> None:
    with contextlib.suppress(OSError):  # The removal says what stands in its way.
        if not folder.is_symlink():
            folder.chmod(0o700)
