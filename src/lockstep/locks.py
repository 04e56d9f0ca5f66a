"""File locks, which keep two processes from writing to one folder."""

import errno
import fcntl
from pathlib import Path

from lockstep.errors import LockstepError

_UNSUPPORTED = (errno.ENOSYS, errno.EOPNOTSUPP, errno.ENOLCK, 524)  # The kernel's own ENOTSUPP.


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
