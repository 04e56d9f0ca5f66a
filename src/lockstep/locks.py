"""File locks, which keep a second writer out of a folder, or show that it is in use."""

import contextlib
import errno
import fcntl
import os
import weakref
from collections.abc import Iterable
from pathlib import Path
from typing import IO, Any

from lockstep.errors import LockstepError
from lockstep.folders import remove_tree

_UNSUPPORTED = (errno.ENOSYS, errno.EOPNOTSUPP, errno.ENOLCK, 524)  # The kernel's own ENOTSUPP.

_files = weakref.WeakSet[IO[Any]]()


def open_lock(path: Path) -> IO[bytes]:
    """A file to lock. A forked child, such as one of a user's pool, would keep it locked."""
    _files.add(file := path.open("ab"))
    return file


def _leave_to_parent() -> None:
    for file in _files:
        if not file.closed:
            with Path(os.devnull).open("ab") as nothing:
                os.dup2(nothing.fileno(), file.fileno(), inheritable=False)


os.register_at_fork(after_in_child=_leave_to_parent)


def flock(descriptor: int, operation: int, folder: Path) -> None:
    """Locks a file in `folder`. No other lock ends with its holder, so there is no fallback."""
    try:
        fcntl.flock(descriptor, operation)
    except OSError as error:
        if error.errno not in _UNSUPPORTED:
            raise
        raise LockstepError(
            f"{folder} is on a file system without locks (flock: {error.strerror}), which "
            "Lockstep needs to keep a second writer out. Choose a folder on another file system, "
            "or ask for this one to be mounted with locks, as with Lustre's option `flock`"
        ) from None


def hold_folder(path: Path) -> int:
    """Makes a private folder, which `remove_unheld` leaves alone while the descriptor is open."""
    while True:
        path.mkdir(0o700, exist_ok=True)
        with contextlib.suppress(FileNotFoundError):
            fd = os.open(path, os.O_DIRECTORY | os.O_NOFOLLOW)
            if os.fstat(fd).st_uid != os.getuid():
                raise LockstepError(f"{path} belongs to another user")
            fcntl.flock(fd, fcntl.LOCK_SH)
            if os.fstat(fd).st_nlink:  # Or it was removed before it was locked.
                return fd
            os.close(fd)


def remove_unheld(folders: Iterable[Path]) -> None:
    for path in folders:
        with contextlib.suppress(OSError, RecursionError), contextlib.ExitStack() as stack:
            stack.callback(os.close, fd := os.open(path, os.O_DIRECTORY | os.O_NOFOLLOW))
            fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
            remove_tree(path)
