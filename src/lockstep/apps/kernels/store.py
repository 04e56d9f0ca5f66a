"""The one cache of compiled code. See journal/compiled-code.md.

An entry's name has a digest of all that went into it, so any release and any machine may share a
folder. A run brings its entries to the nodes. They serve that run alone, and are never copied.
"""

import contextlib
import functools
import hashlib
import io
import os
import stat
import tempfile
import zipfile
import zlib
from collections.abc import Callable, Iterator
from pathlib import Path

import xxhash

import lockstep
from lockstep.apps.kernels import drafts

VARIABLE = "LOCKSTEP_CACHE"
_SENT_AS, _CHECKSUM_BYTES = "compiled.zip", 8

_used: set[str] = set()


def name_of(stem: str, ingredients: object, suffix: str) -> str:
    digest = hashlib.sha256(repr((lockstep.__version__, ingredients)).encode()).hexdigest()
    return f"{stem}-{digest[:32]}{suffix}"


def get(name: str) -> bytes | None:
    """A file that a power cut has torn counts as absent."""
    _used.add(name)
    for data in _copies(name):
        content = data[:-_CHECKSUM_BYTES]
        if xxhash.xxh3_64_digest(content) == data[-_CHECKSUM_BYTES:]:
            return content
    return None


def put(name: str, content: bytes) -> None:
    with contextlib.suppress(OSError), drafts.replacing(own_folder() / name) as file:
        file.write(content + xxhash.xxh3_64_digest(content))
        os.fchmod(file.fileno(), 0o644)  # All users of an installation read it.


def has_any(stem: str) -> bool:
    return any(any(folder.glob(f"{stem}-*")) for folder in _folders())


def send_along(use: Callable[[], object]) -> None:
    """Has the nodes get the entries that loading has used, and that `use` will."""

    def pack() -> bytes:
        use()
        with zipfile.ZipFile(packed := io.BytesIO(), "w") as archive:
            for name in sorted(_used):
                if content := get(name):
                    data = content + xxhash.xxh3_64_digest(content)
                    archive.writestr(zipfile.ZipInfo(name), data, zipfile.ZIP_DEFLATED, 1)
        return packed.getvalue()

    lockstep.sent_along(_SENT_AS, pack)


def _copies(name: str) -> Iterator[bytes]:
    for folder in _folders():
        with contextlib.suppress(OSError):
            yield (folder / name).read_bytes()
    with contextlib.suppress(OSError, KeyError, zipfile.BadZipFile, zlib.error):
        if sent := lockstep.sent_along(_SENT_AS):
            with zipfile.ZipFile(sent) as archive:
                yield archive.read(name)


def _folders() -> Iterator[Path]:
    """Only a miss tries to write, since a thousand nodes may share the first."""
    yield from (usual := _usual_folders())
    if own_folder() not in usual:
        yield own_folder()


def _usual_folders() -> list[Path]:
    first = os.environ.get(VARIABLE) or Path(__file__).with_name("__pycache__") / "compiled"
    home = os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache")  # noqa: PTH111
    folders = Path(first), Path(home, "lockstep/compiled")
    return [each for each in folders if each.is_absolute()]  # Another could lie anywhere.


def own_folder() -> Path:
    """Where this process puts entries."""
    return _first_writable(*_usual_folders())


@functools.cache
def _first_writable(*folders: Path) -> Path:
    for folder in folders:
        with contextlib.suppress(OSError):
            folder.mkdir(0o755, parents=True, exist_ok=True)
            with tempfile.TemporaryFile(dir=folder, buffering=0) as file:
                file.write(bytes(4096))  # A full quota still allows an empty file.
            return folder
    return _private_folder()


def _private_folder() -> Path:
    """The same one each time, unless someone else could have put code there."""
    folder = Path(tempfile.gettempdir(), f"lockstep-kernels-{os.getuid()}")
    try:
        folder.mkdir(mode=0o700)
    except FileExistsError:
        found = folder.lstat()
        if found.st_uid != os.getuid() or not stat.S_ISDIR(found.st_mode) or found.st_mode & 0o077:
            return Path(tempfile.mkdtemp(prefix="lockstep-kernels-"))
    return folder
