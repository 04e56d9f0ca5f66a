"""Maps a second copy of a loaded shared library at a chosen address.

The system's loader has linked the original, so the copy takes its imports from there.
"""

import contextlib
import ctypes
import functools
import mmap
import struct
import tempfile
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

import numpy as np
import xxhash
from numpy.typing import NDArray

from lockstep import ProgramError
from lockstep.apps.md.forces.pair_style.builds import library_of as library_of

libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.restype = ctypes.c_void_p
libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_long]


def _record(**fields: str) -> np.dtype[Any]:
    return np.dtype(list(fields.items()))


_SEGMENT = _record(
    type="u4", flags="u4", offset="i8", address="i8", _="i8", stored="i8", size="i8", align="i8"
)
_SECTION = _record(name="u4", type="u4", flags="i8", address="i8", offset="i8", size="i8", _="V24")
_SYMBOL = _record(name="u4", info="u1", _="u1", section="u2", value="i8", size="i8")
_RELOCATION = _record(slot="i8", type="u4", symbol="u4", addend="i8")
_LOAD, _EXECUTABLE, _WRITABLE = 1, 1, 2
_OF_THREADS, _MODULE_OF_THREADS = 7, 16  # A segment, and a relocation of x86-64.
_RELATIVE = (8, 1027)  # On x86-64 and on AArch64.
_THREAD_LOCAL, _INDIRECT = 6, 10
_MAP_FIXED, _LINK_MAP = 0x10, 2


def words_at(address: int, size: int) -> NDArray[np.int64]:
    return np.frombuffer(memoryview((ctypes.c_char * size).from_address(address)), np.int64)


def reserve(address: int, size: int) -> None:
    flags = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS
    if libc.mmap(address, size, mmap.PROT_READ | mmap.PROT_WRITE, flags, -1, 0) != address:
        raise ProgramError(f"LAMMPS needs the memory at {address:#x}, which this process lacks")


def load_original(path: Path) -> tuple[Path, int]:
    """Through the system's loader, which searches for a bare name. Returns its file and address."""
    # The loader runs the constructors, which may write files.
    with tempfile.TemporaryDirectory() as folder, contextlib.chdir(folder):
        handle = ctypes.CDLL(str(path))._handle
    libc.dlinfo(ctypes.c_void_p(handle), _LINK_MAP, ctypes.byref(entry := ctypes.c_void_p()))
    _, _, dynamic = (ctypes.c_size_t * 3).from_address(entry.value or 0)
    return library_of(ctypes.c_void_p(dynamic))


def build_of(path: Path) -> bytes:
    return _File(path).digest


class _File:
    def __init__(self, path: Path) -> None:
        self._file = file = np.memmap(path, np.uint8, "r")
        segments_at, sections_at = struct.unpack_from("<qq", file.data, 32)
        segments, _, sections, names = struct.unpack_from("<4H", file.data, 56)
        table = np.frombuffer(file, _SEGMENT, segments, segments_at)
        self._segments = table[table["type"] == _LOAD]
        self._thread_headers = segments_at + table.itemsize * np.flatnonzero(
            table["type"] == _OF_THREADS
        )
        headers = np.frombuffer(file, _SECTION, sections, sections_at)
        text = file[headers[names]["offset"] :][: headers[names]["size"]].tobytes()
        self._sections = {_text_at(text, each["name"]): each for each in headers}

    def build_id(self) -> bytes:
        """The linker's checksum, or for lack of one the code itself."""
        note = self._read(".note.gnu.build-id", np.uint8)
        return (note if len(note) else self._read(".text", np.uint8)).tobytes()

    @functools.cached_property
    def digest(self) -> bytes:
        """Tells builds apart. Constants are left out, since conda writes its folder among them."""
        state = xxhash.xxh3_128(self._read(".note.gnu.build-id", np.uint8).data)
        for name in (".text", ".data"):
            state.update(self._read(name, np.uint8).data)
        return state.digest()

    def _read(self, name: str, dtype: Any) -> NDArray[Any]:
        if (section := self._sections.get(name)) is None:
            return np.empty(0, dtype)
        return np.frombuffer(self._file[section["offset"] :][: section["size"]], dtype)


class Relocated(_File):
    """An ELF library at `base`. Its constructors have not run."""

    def __init__(self, path: Path, original: int, base: int) -> None:
        super().__init__(path)
        self.path, self.original, self.base = path, original, base
        self.redirected: dict[str, int] = {}
        self._names = self._read(".dynstr", np.uint8).tobytes()
        self._symbols = self._read(".dynsym", _SYMBOL)
        self._relocations = np.concatenate(
            [self._read(name, _RELOCATION) for name in (".rela.dyn", ".rela.plt")]
        )
        self.size = -(-int((self._segments["address"] + self._segments["size"]).max()) // 8) * 8
        self._map()
        self._words = words_at(base, self.size)

    def link(self, libraries: Sequence["Relocated"]) -> None:
        """Fills in all addresses. What the original takes from `libraries` is their copies'."""
        entries = self._relocations
        slots, symbols = entries["slot"] // 8, self._symbols[entries["symbol"]]
        values = words_at(self.original, self.size)[slots]
        is_imported = (symbols["section"] == 0) & (entries["symbol"] > 0)
        for at in np.flatnonzero(is_imported & self._was_at(values)):  # It is bound lazily.
            name = _text_at(self._names, symbols["name"][at])
            values[at] = address_of(getattr(ctypes.CDLL(str(self.path)), name, None))
        for library in libraries:
            values[library._was_at(values)] += library.base - library.original
        is_own = (symbols["section"] > 0) & ~np.isin(
            symbols["info"] & 15, (_THREAD_LOCAL, _INDIRECT)
        )
        is_own |= np.isin(entries["type"], _RELATIVE)
        self._words[slots] = np.where(
            is_own, self.base + symbols["value"] + entries["addend"], values
        )
        self._words[list(self._packed_slots())] += self.base
        self._tell_unwinder("__register_frame")

    def hold_thread_locals(self) -> None:
        """Puts their segment's header in place of their module, for `hook_thread_local`."""
        if "__tls_get_addr" not in self.redirected:
            return
        entries = self._relocations[self._relocations["type"] == _MODULE_OF_THREADS]
        is_own = (entries["symbol"] == 0) | (self._symbols["section"][entries["symbol"]] > 0)
        for header in self._thread_headers[self._thread_headers < mmap.PAGESIZE]:
            self._words[entries["slot"][is_own] // 8] = self.base + header

    def unmap(self) -> None:
        self._tell_unwinder("__deregister_frame")
        libc.munmap(ctypes.c_void_p(self.base), ctypes.c_size_t(self.size))

    def redirect(self, name: str, address: int) -> int | None:
        """Makes the library call `address` for a function. Returns what it called, if it did."""
        pattern, starts = name.encode() + b"\0", [-1]
        while (start := self._names.find(pattern, starts[-1] + 1)) >= 0:
            starts.append(start)  # One name may be the end of another.
        symbols = np.flatnonzero(np.isin(self._symbols["name"], starts[1:]))
        slots = self._relocations["slot"][np.isin(self._relocations["symbol"], symbols)] // 8
        before = int(self._words[slots[0]]) if len(slots) else None
        self._words[slots] = self.redirected[name] = address
        return before

    def imports(self) -> list[str]:
        starts = self._symbols["name"][self._symbols["section"] == 0]
        return [_text_at(self._names, start) for start in starts]

    def construct(self) -> None:
        if (section := self._sections.get(".init_array")) is not None:
            for address in words_at(self.base + int(section["address"]), section["size"]).tolist():
                ctypes.CFUNCTYPE(None)(address)()

    def function(self, original: Any) -> Any:
        """The copy of a function that ctypes has found in the original."""
        return type(original)(address_of(original) - self.original + self.base)

    def variables(self) -> NDArray[np.int64]:
        """The memory of its static variables."""
        data, zeroed = self._sections[".data"], self._sections[".bss"]
        return self._words[data["address"] // 8 : -(-(zeroed["address"] + zeroed["size"]) // 8)]

    def _tell_unwinder(self, function: str) -> None:
        frames = self.base + int(self._sections[".eh_frame"]["address"])
        ctypes.CDLL("libgcc_s.so.1")[function](ctypes.c_void_p(frames))

    def _was_at(self, addresses: NDArray[np.int64]) -> NDArray[np.bool_]:
        return (self.original <= addresses) & (addresses < self.original + self.size)

    def _packed_slots(self) -> Iterator[int]:
        """An even entry is a slot, and an odd one a bitmap of the 63 that follow."""
        slot = 0
        for entry in self._read(".relr.dyn", np.uint64).tolist():
            if entry & 1:
                yield from (slot + bit for bit in range(1, 64) if entry >> bit & 1)
                slot += 63
            else:
                yield (slot := entry // 8)

    def _map(self) -> None:
        reserve(self.base, self.size)
        with self.path.open("rb") as file:
            for _, flags, offset, address, _, stored, *_ in self._segments.tolist():
                if flags & _WRITABLE:
                    ctypes.memmove(self.base + address, self._file[offset:].ctypes.data, stored)
                    continue
                before = address % mmap.PAGESIZE
                start, access = self.base + address - before, mmap.PROT_READ
                access |= mmap.PROT_EXEC * (flags & _EXECUTABLE)
                how = (access, mmap.MAP_PRIVATE | _MAP_FIXED, file.fileno(), offset - before)
                if libc.mmap(start, stored + before, *how) != start:
                    raise OSError(ctypes.get_errno(), f"cannot map {self.path}")


def address_of(function: Any) -> int:
    return ctypes.cast(function, ctypes.c_void_p).value or 0


def _text_at(table: bytes, start: int) -> str:
    return table[start : table.index(0, start)].decode()
