"""Whose folder it is, and the one lock that its writer holds.

run.json marks the folder of a run, and sweep.json that of a sweep. Neither kind of writer touches
the other's folder. The members of a sweep share its cluster, so each also names its own folder.
"""

import fcntl
import os
import shutil
from contextlib import suppress
from enum import Enum
from pathlib import Path

from lockstep import durable
from lockstep.errors import LockstepError
from lockstep.linux import syscalls
from lockstep.locks import flock, open_lock
from lockstep.output import aside, data_link, doubts, folder, linked_files, pending

_LOCK = f"{folder.HIDDEN}/lock"
_OF_A_SWEEP = f"{folder.HIDDEN}/sweep.lock"  # An empty file, which outlasts sweep.json.
MEMBER = f"{folder.HIDDEN}/member"  # The inode and path with which a sweep last ran this member.
_CLOCKS_DIFFER_S = 1.0


class Owner(Enum):
    """The files that it writes."""

    RUN = (
        *(folder.PROVENANCE, folder.RESULTS, folder.VALUES, folder.SUMMARY, folder.TIMELINE),
        *(folder.GAPS, doubts.DOUBTS, folder.WHOLE, *folder.FILE_FOLDERS),
    )
    SWEEP = (folder.SWEEP_MEMBERS, folder.SWEEP_TABLE)


_HIDDEN_FILES = (
    *(folder.SEALS, folder.TIMINGS, folder.LOGS, folder.CLUSTER, folder.DATA_LINK, folder.DRAFTS),
    *(folder.DATA_TURN, folder.FORKED, folder.JOINED, folder.ACCESS_PATH, aside.DRAFT),
    *(f"{folder.HIDDEN}/{name}" for name in (folder.VALUES, folder.SWEEP_TABLE)),
    *(folder.LEFT, folder.UNSAVED, *folder.NOTES_OF_RANKS),
    *(folder.APPLIED, folder.DUE, folder.LOST, pending.LOCK, MEMBER, _OF_A_SWEEP),
)


class InUse(LockstepError):
    """Another process writes to the folder."""


class Hold:
    """The right to write to a folder. One that is refused is left as it was."""

    def __init__(self, path: Path, owner: Owner) -> None:
        self._path, self._owner = path, owner
        self._require_ours()
        hidden = path / folder.HIDDEN
        self._made = [each for each in (hidden, path, *path.parents) if not each.exists()]
        hidden.mkdir(parents=True, exist_ok=True)
        self._lock = open_lock(path / _LOCK)
        try:
            flock(self._lock.fileno(), fcntl.LOCK_EX | fcntl.LOCK_NB, path)
            self._require_ours()  # The last holder may have claimed it meanwhile.
            if owner_of(path) is None:
                self._forget()  # `rm -r DIR/*` leaves the hidden folder behind.
            if owner is Owner.SWEEP:
                (path / _OF_A_SWEEP).touch()
        except BaseException as error:
            self._lock.close()
            if isinstance(error, BlockingIOError):
                raise InUse(f"another Lockstep process is writing to {path}") from None
            raise

    def close(self) -> None:
        """Leaves nothing behind in a folder that was never claimed."""
        with self._lock, suppress(OSError):
            if self.is_in_place() and owner_of(self._path) is None:
                self._forget()
                (self._path / _LOCK).unlink()
                for each in self._made:
                    each.rmdir()

    def release(self) -> None:
        """Only gives up the lock."""
        self._lock.close()

    def is_in_place(self) -> bool:
        with suppress(FileNotFoundError, NotADirectoryError):
            return os.path.samestat(os.fstat(self._lock.fileno()), (self._path / _LOCK).stat())
        return False

    def _require_ours(self) -> None:
        path = self._path
        if path.exists() and not path.is_dir():
            raise LockstepError(f"{path} is not a folder")
        if (found := owner_of(path)) is self._owner:
            return
        if found is Owner.SWEEP:
            raise LockstepError(f"{path} is the folder of a sweep: choose another output folder")
        if found is Owner.RUN:
            raise LockstepError(
                f"{path} holds one run's results: choose another folder for a sweep"
            )
        for each in (path / name for name in self._owner.value):
            is_file = each.is_file() and each.stat().st_size
            if is_file or (each.is_dir() and linked_files.has_files(each)):
                raise foreign(each)

    def _forget(self) -> None:
        data_link.remove_target(self._path)
        drafts = (self._path / folder.HIDDEN).glob(durable.DRAFTS)
        for path in (*drafts, *(self._path / name for name in _HIDDEN_FILES)):
            if path.is_dir() and not path.is_symlink():
                shutil.rmtree(path)
            else:
                path.unlink(missing_ok=True)


def foreign(path: Path) -> LockstepError:
    return LockstepError(
        f"{path} exists, and is not from a run that Lockstep knows: choose another output folder"
    )


def owner_of(path: Path) -> Owner | None:
    """Any two of its three signs show a sweep's folder, so a user may have deleted one."""
    if (path / folder.HIDDEN).is_dir() and (path / folder.PROVENANCE).is_file():
        return Owner.RUN
    signs = sum((path / name).is_file() for name in (folder.SWEEP_MEMBERS, _OF_A_SWEEP))
    if signs == 1:
        signs += any(path.glob(f"*=*/{folder.PROVENANCE}"))
    return Owner.SWEEP if signs == 2 else None


def is_member(out: Path) -> bool:
    """The members of 0.8.0 have no mark, but each name has a parameter and its value."""
    is_named_so = "=" in (real := out.resolve()).name and owner_of(real.parent) is Owner.SWEEP
    return is_named_so or is_marked(out)


def is_marked(out: Path) -> bool:
    return _home(out) is not None


def mark_member(out: Path, original: Path | None = None) -> None:
    """Notes that the folder's run is its own, or else that of `original`."""
    home = _place(original or out)
    if _mark(out) != (mark := [_inode(home), bytes(home)]):
        durable.replace_file(out / MEMBER, b" ".join(mark))


def mark_copy(out: Path) -> None:
    """Notes that the folder's run is that of a member in some other sweep."""
    durable.replace_file(out / MEMBER, b"0 " + bytes(Path("another sweep", out.name)))


def is_younger(out: Path, unix_time: float) -> bool:
    """Nothing writes to the lock. A move keeps the time of its inode, and no copy can."""
    with suppress(FileNotFoundError):
        return syscalls.made_at(out / _LOCK) > unix_time + _CLOCKS_DIFFER_S
    return True


def is_renamed(out: Path) -> bool:
    """Whether the folder holds the run of a member with other parameters than its name says."""
    return (home := _home(out)) is not None and home.name not in (out.name, out.resolve().name)


def original_of(out: Path) -> Path | None:
    """The member whose run this folder names, if it is a copy of that or was renamed from it."""
    home, provenance = _home(out), folder.read_provenance(out)
    if home is None or provenance is None or home.resolve() == out.resolve():
        return None
    if is_renamed(out):
        return home
    if _has_local_cluster(out):  # The copy of a whole sweep has its own copy of that.
        return None
    return None if _mark(out)[0] == _inode(out) else home  # A move keeps the inode.


def cluster_of(out: Path) -> Path | None:
    """The state folder of the local cluster that computes the folder's run, if one does."""
    provenance = folder.read_provenance(out)
    # A copy has no cluster, and must not reach that of its original.
    if (provenance and provenance.local) or original_of(out):
        return out / folder.CLUSTER
    if is_member(out) and _has_local_cluster(out):
        sweeps = _place(out).parent, out.resolve().parent  # Either may be a link.
        return next((s for s in sweeps if owner_of(s) is Owner.SWEEP), out) / folder.CLUSTER
    return None


def _has_local_cluster(member: Path) -> bool:
    with suppress(FileNotFoundError):
        access_file = Path(os.fsdecode((member / folder.ACCESS_PATH).read_bytes()))
        return access_file.parent.match(folder.CLUSTER)
    return (_place(member).parent / folder.CLUSTER).is_dir()


def _place(out: Path) -> Path:
    """A member's folder may be a link to another disk, and keeps its own name."""
    return out.parent.resolve() / out.name if out.is_symlink() else out.resolve()


def _inode(out: Path) -> bytes:
    return b"%d" % (out / folder.HIDDEN).stat().st_ino


def _mark(out: Path) -> list[bytes]:
    with suppress(FileNotFoundError, NotADirectoryError):
        return (out / MEMBER).read_bytes().split(b" ", 1)
    return []


def _home(out: Path) -> Path | None:
    return Path(os.fsdecode(mark[-1])) if (mark := _mark(out)) else None
