"""Where the processes of a run keep the files that they share in memory."""

import contextlib
import functools
import os
import shutil
from pathlib import Path

SHARED_MEMORY = Path("/dev/shm")
_STAND_INS = (Path("/tmp"), Path("/var/tmp"))  # Unlike TMPDIR, the same for all of a host's nodes.
_AMPLE_SHARE = 1 / 4  # Of the memory. Hosts give /dev/shm half, and containers 64 MB.


@functools.cache
def root() -> Path:
    """/dev/shm, unless that is small. Mapped files on a disk are shared just as well."""
    memory_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    if size_of(SHARED_MEMORY) >= _AMPLE_SHARE * memory_bytes:
        return SHARED_MEMORY
    return max((SHARED_MEMORY, *_STAND_INS), key=size_of)


def size_of(folder: Path) -> int:
    """Of its file system, or 0 if it cannot be written."""
    with contextlib.suppress(OSError):
        return shutil.disk_usage(folder).total * os.access(folder, os.W_OK)
    return 0
