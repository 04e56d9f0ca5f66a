"""With `--data`, the nodes of a local run save outside its output folder, behind a link.

A copy of the output folder has the same link, so the data names the one folder that owns it.
"""

import fcntl
import os
import re
import secrets
import shutil
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from lockstep import durable
from lockstep.errors import LockstepError
from lockstep.locks import flock, open_lock
from lockstep.output import folder

_OWNER = "owner"
_LOCK = "lock"
_TURN = "turn"
_AHEAD = "ahead"
_NAME = re.compile(r"lockstep-[0-9a-f]{8}")


@contextmanager
def using(out: Path, data: Path | None, resuming: bool) -> Iterator[Path | None]:
    """Each output folder has its own folder in `data`, and remembers where that is."""
    link = out / folder.DATA_LINK
    before = link.readlink() if link.is_symlink() else None
    if data is None and before is None:
        yield None
        return
    target = before or Path(_new_name())
    if data is not None:
        target = data.absolute() / target.name
    if resuming and not target.is_dir():
        kept = before or out / folder.CLUSTER
        raise LockstepError(f"the run was saved in {kept}, and cannot resume from {target}")
    target.mkdir(parents=True, exist_ok=True)
    if (target / _OWNER).exists() and not _owns(out, target):
        is_ahead = _read(target / _TURN) != _read(out / folder.DATA_TURN)
        target = _copy(target)
        if is_ahead:
            durable.replace_file(target / _AHEAD, b"")
    with _locked(target):
        durable.replace_file(target / _OWNER, b" ".join(_identity(out)) + b"\n")
        if target != before:
            durable.sync(target.parent)
            (draft := link.with_suffix(".partial")).unlink(missing_ok=True)
            draft.symlink_to(target)
            draft.replace(link)
            durable.sync(link.parent)
        _take_turn(out, target)
        try:
            yield target
        finally:  # For a copy that was made meanwhile.
            with suppress(OSError):
                if _owns(out, target):
                    _take_turn(out, target)


def is_ahead(out: Path) -> bool:
    """Whether the folder is a copy whose original had run again when the data was copied."""
    return (out / folder.DATA_LINK / _AHEAD).exists()


def accept(out: Path) -> None:
    """The data's later steps are the folder's own from now on."""
    (out / folder.DATA_LINK / _AHEAD).unlink(missing_ok=True)


def remove_target(out: Path) -> None:
    target = (out / folder.DATA_LINK).resolve()
    if _NAME.fullmatch(target.name) and (target / _OWNER).is_file() and _owns(out, target):
        shutil.rmtree(target)


def _take_turn(out: Path, target: Path) -> None:
    turn = secrets.token_hex(8).encode()
    for path in (target / _TURN, out / folder.DATA_TURN):
        durable.replace_file(path, turn)


def _read(path: Path) -> bytes:
    return path.read_bytes() if path.exists() else b""


def _new_name() -> str:
    return f"lockstep-{secrets.token_hex(4)}"


def _copy(source: Path) -> Path:
    target = source.with_name(_new_name())
    with _locked(source):
        try:
            shutil.copytree(source, target, symlinks=True)
            for path in (*target.rglob("*"), target):
                if not path.is_symlink():
                    durable.sync(path)
        except BaseException:
            shutil.rmtree(target, ignore_errors=True)
            raise
    return target


@contextmanager
def _locked(target: Path) -> Iterator[None]:
    with open_lock(target / _LOCK) as lock:
        try:
            flock(lock.fileno(), fcntl.LOCK_EX | fcntl.LOCK_NB, target)
        except BlockingIOError:
            raise LockstepError(
                f"another copy of the output folder is running on {target}: stop it first"
            ) from None
        yield


def _owns(out: Path, target: Path) -> bool:
    """A move keeps the inode and the device. Another mount keeps the inode and the path."""
    device, inode, path = _identity(out)
    owner = (target / _OWNER).read_bytes().removesuffix(b"\n").split(b" ", 2)
    return owner[1:2] == [inode] and (owner[0] == device or owner[2:] == [path])


def _identity(out: Path) -> tuple[bytes, bytes, bytes]:
    stat = (out / folder.HIDDEN).stat()
    return b"%d" % stat.st_dev, b"%d" % stat.st_ino, os.fsencode(out.resolve())
