"""Writes that a crash leaves whole or absent."""

import contextlib
import io
import os
from collections.abc import Iterable, Iterator
from pathlib import Path

from lockstep.file_system import CREATE, LOCAL, REPLACE, FileSystem

Data = bytes | Iterable[bytes | bytearray | memoryview]

DRAFTS = "*.partial"
"""What a crash may leave beside a file."""


sync = LOCAL.sync


def begin_file(path: Path, data: bytes) -> None:
    """Starts the write to disk, so that several files can be on their way before any `sync`."""
    with LOCAL.open(path, REPLACE) as file:
        file.write_at(data, 0)
        file.uncache()


def write_file(
    path: Path, data: Data, mode: int = 0o666, synced: bool = True, fs: FileSystem = LOCAL
) -> None:
    """A new file. Its bytes are durable on return, and its name once its folder is synced."""
    with fs.open(path, CREATE, mode) as file, io.BufferedWriter(file) as writer:
        writer.writelines([data] if isinstance(data, bytes) else data)
        writer.flush()
        if synced:
            file.sync()


def replace_file(
    path: Path, data: Data, mode: int = 0o666, racing: bool = False, fs: FileSystem = LOCAL
) -> None:
    """After any crash, `path` is whole or as it was. `racing` allows several writers at once."""
    with _draft(path, racing, fs) as draft:
        write_file(draft, data, mode, fs=fs)
        fs.rename(draft, path)
    fs.sync(path.parent)


def write_private(path: Path, content: bytes, durable: bool = True, replace: bool = True) -> None:
    """Writes a file that only its owner can read, whole or not at all."""
    with _draft(path, racing=True) as draft:
        write_file(draft, content, 0o600, synced=durable)
        (os.replace if replace else os.link)(draft, path)
    if durable:
        sync(path.parent)


def ensure_private(path: Path, content: bytes) -> None:
    """As `write_private`, but it needs no room on the disk if the file is right already."""
    with contextlib.suppress(OSError):
        if path.lstat().st_mode & 0o777 == 0o600 and path.read_bytes() == content:
            return
    write_private(path, content)


@contextlib.contextmanager
def _draft(path: Path, racing: bool, fs: FileSystem = LOCAL) -> Iterator[Path]:
    """A lone writer always uses the same name, and so clears what its last crash left."""
    draft = path.with_name(f".{os.urandom(8).hex() if racing else path.name}.partial")
    fs.remove(draft)
    try:
        yield draft
    finally:
        fs.remove(draft)
