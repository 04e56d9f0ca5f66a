"""Empty files in place of other nodes' large ones, which most ranks never open.

Each has the right size and a lease, so the kernel holds up whoever opens it, and tells the
launcher. The gang then starts again, and all nodes get more files.
See journal/the-folder-is-part-of-the-step.md.
"""

import contextlib
import ctypes
import fcntl
import mmap
import os
import signal
from pathlib import Path

from lockstep.protocol.gang import WORKING_PREFIX
from lockstep.protocol.saved_folder import Sharing
from lockstep.worker.gang.files.tree import Tree

COUNT_MAX = 40_000  # Each takes one of the 65,530 mappings that Linux allows a process.

_libc = ctypes.CDLL(None, use_errno=True)
_libc.mmap.restype = ctypes.c_ssize_t


class Lacking(Exception):
    """A rank needs a file of which its node has only a stand-in."""


class StandIns:
    def __init__(self, home: Path) -> None:
        """`home` outlasts the launch."""
        self._note = home / f"{WORKING_PREFIX}sharing"
        self.sharing = Sharing.NOBODY  # Of this launch.
        self.inodes: set[int] = set()
        self.was_opened = False

    def wanted(self, tree: Tree) -> Sharing:
        """What earlier ranks here have lacked."""
        with contextlib.suppress(OSError):
            if tree.has_leases:
                return Sharing(int(self._note.readlink().name) if self._note.is_symlink() else 0)
        return Sharing.ALL

    def guard(self, path: Path) -> None:
        if not self.inodes:
            signal.signal(signal.SIGIO, lambda *_: setattr(self, "was_opened", True))
        with path.open("rb") as file:
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            # The mapping keeps the lease without a descriptor, which the ranks would inherit.
            size, offset = ctypes.c_size_t(1), ctypes.c_long(0)
            if _libc.mmap(None, size, 0, mmap.MAP_PRIVATE, file.fileno(), offset) == -1:
                raise OSError(error := ctypes.get_errno(), os.strerror(error))
            self.inodes.add(os.fstat(file.fileno()).st_ino)

    def leave_to_launcher(self) -> None:
        """In a rank."""
        if self.inodes:
            signal.signal(signal.SIGIO, signal.SIG_DFL)

    def ask_for_more(self) -> Lacking:
        self._note.unlink(missing_ok=True)
        self._note.symlink_to(str(self.sharing + 1))
        return Lacking("a rank uses another node's file, so all nodes get more of those")
