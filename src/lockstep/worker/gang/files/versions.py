"""Finds what a working folder has, and which bytes of a file differ from its saved version."""

import contextlib
import fcntl
import os
import re
import signal
import stat
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

import xxhash
from msgspec import Struct

from lockstep.protocol.file_changes import Spans
from lockstep.protocol.gang import WORKING_PREFIX
from lockstep.protocol.saved_folder import CHUNK_BYTES, GONE, Entry, Kind, digest_of
from lockstep.worker.gang import proc
from lockstep.worker.gang.files import descriptors

HOLE = bytes(CHUNK_BYTES)

_PAGE_BYTES, _PAGE_DIGEST_BYTES = 4096, 8
_HEAD_BYTES, _END_BYTES, _SAMPLE_BYTES = 128, 1024, 64
_GZIP, _GZIP_END_BYTES = b"\x1f\x8b", 32  # A growing one gets its end again.
_SKIPPED = (WORKING_PREFIX.encode(), b"__pycache__")


class Stamp(Struct, frozen=True, gc=False):
    """No program can change a file and keep its stamp, unless it has that file open already."""

    mode: int
    inode: int
    names: int
    nbytes: int
    changed_ns: int
    touched_ns: int


class Sample(NamedTuple):
    """Most of a file's samples stay in place when it grows, whatever its format rewrites."""

    at: int
    nbytes: int
    digest: bytes


class Version(NamedTuple):
    entry: Entry = GONE
    pages: tuple[bytes, ...] = ()  # For each chunk: the digests of its pages, joined.
    samples: tuple[Sample, ...] = ()
    spans: Spans = ()  # Where it differs from the version with which it was compared.
    continues: bool = True  # It has added to that, or changed a part, and not begun afresh.


ABSENT = Version()


def scan(folder: bytes, prefix: bytes = b"") -> dict[bytes, Stamp]:
    """Files, links and folders, by their paths within it. The ranks wait for it in every step."""
    found = {}
    gone = contextlib.suppress(FileNotFoundError, NotADirectoryError)  # A monitor may be at work.
    with gone, contextlib.ExitStack() as stack:
        stack.callback(os.close, fd := os.open(folder, os.O_PATH))
        for name in os.listdir(folder):  # noqa: PTH208
            try:
                at = os.lstat(name, dir_fd=fd)
            except FileNotFoundError:
                continue
            stamp = Stamp(
                mode := at.st_mode,
                at.st_ino,
                at.st_nlink,
                at.st_size,
                at.st_mtime_ns,
                at.st_ctime_ns,
            )
            if stat.S_ISREG(mode) or stat.S_ISLNK(mode):
                found[prefix + name] = stamp
            elif stat.S_ISDIR(mode) and not name.startswith(_SKIPPED):
                found[prefix + name] = stamp
                found |= scan(folder + b"/" + name, prefix + name + b"/")
    return found


def has_writer(fd: int) -> bool:
    """Whether some process has the file open for writing, or mapped so. True if that is unknown."""
    try:
        fcntl.fcntl(fd, fcntl.F_SETSIG, signal.SIGURG)  # For a writer that comes just now.
        fcntl.fcntl(fd, fcntl.F_SETLEASE, fcntl.F_RDLCK)
        fcntl.fcntl(fd, fcntl.F_SETLEASE, fcntl.F_UNLCK)
    except OSError:
        return True
    return False


def written_by_ranks() -> set[bytes]:
    """The paths that they have open for writing or mapped, for where `has_writer` cannot tell."""
    paths = set()
    for pid in proc.below([os.getpid()]):
        paths |= {each.path for each in descriptors.written_by(pid, Path(os.devnull))}
        paths.update(re.findall(rb"(?m)^\S+ ...s \S+ \S+ \d+ +(/.*)$", proc.read(pid, "maps")))
    return paths


def read(
    fd: int, old: Version = ABSENT, take: Callable[[bytes, bytes, bool], object] | None = None
) -> Version:
    """`take` gets each chunk's digest and bytes, and whether `old` has others there."""
    found, whole, olds = os.fstat(fd), xxhash.xxh3_128(), [*old.entry.digests()][: len(old.pages)]
    digests, pages, spans, nbytes = list[bytes](), list[bytes](), list[tuple[int, int]](), 0
    while chunk := os.pread(fd, min(CHUNK_BYTES, found.st_size - nbytes), nbytes):
        whole.update(chunk)
        digests.append(digest := digest_of(chunk))
        is_known = (at := len(pages)) < len(olds)
        if is_same := is_known and olds[at] == digest:
            pages.append(old.pages[at])
        else:
            pages.append(_page_digests(chunk))
            had = min(CHUNK_BYTES, old.entry.nbytes - nbytes) if is_known else 0
            is_beyond = nbytes >= old.entry.nbytes and chunk == HOLE  # A file grows by zeros.
            others = _differences(chunk, pages[at], old.pages[at] if had else b"", had)
            for start, length in () if is_beyond else others:
                joins = bool(spans) and sum(spans[-1]) == nbytes + start
                first = spans.pop()[0] if joins else nbytes + start
                spans.append((first, nbytes + start + length - first))
        if take:
            take(digest, chunk, not is_same)
        nbytes += len(chunk)
        if len(chunk) < CHUNK_BYTES:
            break
    facts = whole.digest(), nbytes, stat.S_IMODE(found.st_mode), found.st_mtime_ns
    entry = Entry(Kind.FILE, *facts, b"".join(digests))
    common = min(nbytes, old.entry.nbytes, len(olds) * CHUNK_BYTES)
    kept_bytes = common - sum(min(n, common - at) for at, n in spans if at < common)
    continues = _continues(fd, nbytes, kept_bytes, old)
    return Version(entry, (*pages,), _samples_of(fd, nbytes), (*spans,), continues)


def _page_digests(chunk: bytes) -> bytes:
    view, starts = memoryview(chunk), range(0, len(chunk), _PAGE_BYTES)
    return b"".join([xxhash.xxh3_64_digest(view[at : at + _PAGE_BYTES]) for at in starts])


def _differences(chunk: bytes, pages: bytes, olds: bytes, had: int) -> Iterator[tuple[int, int]]:
    """Whole pages of what both versions have, and then the rest. The old `had` so many bytes."""
    common = min(had, len(chunk))
    for number, at in enumerate(range(0, common, _PAGE_BYTES)):
        place = slice(number * _PAGE_DIGEST_BYTES, (number + 1) * _PAGE_DIGEST_BYTES)
        is_last = at + _PAGE_BYTES > had
        if olds[place] != (xxhash.xxh3_64_digest(chunk[at:had]) if is_last else pages[place]):
            yield at, min(_PAGE_BYTES, common - at)
    if len(chunk) > common:
        yield common, len(chunk) - common


def _continues(fd: int, nbytes: int, kept_bytes: int, old: Version) -> bool:
    if nbytes < old.entry.nbytes:
        return False
    if 2 * kept_bytes >= old.entry.nbytes:
        return True
    kept = sum(digest_of(os.pread(fd, n, at)) == digest for at, n, digest in old.samples)
    return 4 * kept > 3 * len(old.samples)


def _samples_of(fd: int, nbytes: int) -> tuple[Sample, ...]:
    """Of the end of a binary file, which may count or index its frames anywhere."""
    head = os.pread(fd, _HEAD_BYTES, 0)
    if head.startswith(_GZIP):
        nbytes = max(0, nbytes - _GZIP_END_BYTES)
        if not nbytes:
            return (Sample(0, len(_GZIP), digest_of(_GZIP)),)
    elif b"\0" not in head or nbytes < _END_BYTES:
        return ()
    starts = range(max(0, nbytes - _END_BYTES), nbytes, _SAMPLE_BYTES)
    parts = ((at, os.pread(fd, min(_SAMPLE_BYTES, nbytes - at), at)) for at in starts)
    return (*(Sample(at, len(its), digest_of(its)) for at, its in parts if len({*its}) > 1),)
