"""LAMMPS's open files. Each is a `FILE` of C, at an address that any process can give it."""

import contextlib
import ctypes
import os
import re
import shlex
import signal
from collections.abc import Iterator, Mapping
from pathlib import Path

from msgspec import Struct, structs

from lockstep.apps.lammps.image.descriptors import number_of, numbers
from lockstep.apps.lammps.image.relocated import libc

STREAM_BYTES = 224  # A FILE of glibc, with its table of functions.
STREAMS_MAX = 4096

_UNJOINABLE = re.compile("lzma|brotli|7z")  # Their formats hold only one stream.
_UNBUFFERED = 2

for _name in ("fopen", "popen", "ftell"):
    getattr(libc, _name).restype = ctypes.c_int64


class Stream(Struct):
    name: str
    mode: str
    program: str | None = None  # That compresses or expands the file.
    position: int = 0
    header_bytes: int | None = None  # If a fix has opened it. `overwrite` replaces all but those.

    @property
    def writes(self) -> bool:
        return self.mode not in ("r", "rb")


class Streams(Mapping[int, Stream]):
    """By their addresses."""

    def __init__(self, base: int) -> None:
        """`base` is the address of the first slot."""
        self._open: dict[int, Stream] = {}
        self._base = base
        self._originals: dict[int, int] = {}  # Where glibc has made each.

    def __getitem__(self, address: int) -> Stream:
        return self._open[address]

    def __iter__(self) -> Iterator[int]:
        return iter(self._open)

    def __len__(self) -> int:
        return len(self._open)

    def address_of(self, slot: int) -> int:
        return self._base + STREAM_BYTES * slot

    def slot_of(self, address: int) -> int:
        return (address - self._base) // STREAM_BYTES

    def free_address(self) -> int:
        """0 if every slot is taken."""
        addresses = map(self.address_of, range(STREAMS_MAX))
        return next((each for each in addresses if each not in self._open), 0)

    def open(self, address: int, stream: Stream, path: Path | None, mode: str) -> int:
        """Returns the address, or 0 like `fopen`."""
        if stream.program and path:
            arrow = {"r": "<", "w": ">", "a": ">>"}[mode[0]]
            command = f"{stream.program} {arrow} {shlex.quote(str(path))}"
            original = libc.popen(os.fsencode(command), b"r" if arrow == "<" else b"w")
        else:
            original = libc.fopen(os.fsencode(path or ""), mode.encode())
        if not original:
            return 0
        numbers().give(self.slot_of(address), original)
        # LAMMPS keeps this pointer, so it gets a copy at an address that any process can give it.
        ctypes.memmove(address, original, STREAM_BYTES)
        self._open[address], self._originals[address] = stream, original
        return address

    def take(self, address: int) -> Stream | None:
        """The first half of closing it. Its `FILE` can be used until `release`."""
        return self._open.pop(address, None)

    def release(self, address: int, stream: Stream) -> int:
        """Returns the status of `fclose` or `pclose`."""
        libc.setvbuf(ctypes.c_void_p(address), None, _UNBUFFERED, 0)  # Frees its buffer.
        close = libc.pclose if stream.program else libc.fclose
        status = int(close(ctypes.c_void_p(self._originals.pop(address))))
        numbers().reserve(self.slot_of(address))
        if stream.program:
            _share_fate(os.waitstatus_to_exitcode(status) if status > 0 else 0)
        return status

    def with_descriptor(self, descriptor: int) -> int | None:
        return next((at for at in self._open if descriptor_of(at) == descriptor), None)

    def displaced(self) -> int | None:
        """A stream's number that it could not get."""
        due = {at: number_of(self.slot_of(at)) for at in self._open}
        return next((number for at, number in due.items() if descriptor_of(at) != number), None)

    def as_it_stands(self, address: int) -> Stream:
        position = libc.ftell(ctypes.c_void_p(address))
        return structs.replace(self._open[address], position=position)

    @contextlib.contextmanager
    def noting_headers(self, is_of_a_fix: bool) -> Iterator[None]:
        """What a fix writes while it is defined is its file's header."""
        before = dict(self._open)
        yield
        for address, stream in self._open.items() if is_of_a_fix else ():
            if stream.writes and stream is not before.get(address):
                stream.header_bytes = max(0, libc.ftell(ctypes.c_void_p(address)))

    def being_written(self, bytes_min: int) -> set[str]:
        """The open files that have reached that size."""
        writing = ((at, each) for at, each in self._open.items() if each.writes)
        large = (each for at, each in writing if libc.ftell(ctypes.c_void_p(at)) >= bytes_min)
        return {os.path.normpath(each.name) for each in large}

    def unjoinable(self) -> list[str]:
        """The open files whose pieces would not make one file."""
        streams = (each for each in self._open.values() if each.writes)
        return [each.name for each in streams if _UNJOINABLE.search(each.program or "")]

    @contextlib.contextmanager
    def unwritten(self) -> Iterator[None]:
        """Takes back what is added to the open files meanwhile, such as an error in the log."""
        plain = (at for at, each in self._open.items() if each.writes and not each.program)
        places = [(handle, libc.ftell(handle)) for handle in map(ctypes.c_void_p, plain)]
        try:
            yield
        finally:
            for handle, place in places:
                if libc.ftell(handle) > place >= 0:
                    libc.fflush(handle)
                    libc.lseek(libc.fileno(handle), ctypes.c_int64(place), os.SEEK_SET)
                    libc.ftruncate(libc.fileno(handle), ctypes.c_int64(place))


def descriptor_of(address: int) -> int:
    return int(libc.fileno(ctypes.c_void_p(address)))


def _share_fate(code: int) -> None:
    """If something has killed a rank's gzip, the step is tried again, as if it had hit the rank."""
    killer = -code if code < 0 else code - 128  # The shell adds that.
    if killer in (signal.SIGKILL, signal.SIGTERM) and "LOCKSTEP_GANG_FOLDER" in os.environ:
        os.kill(os.getpid(), signal.SIGKILL)
