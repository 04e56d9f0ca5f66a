"""The files of an instance: finds what it reads, keeps what it writes, and reopens both."""

import contextlib
import ctypes
import os
import re
import shlex
import shutil
from collections.abc import Callable, Collection, Iterator, Mapping
from pathlib import Path, PurePath

from msgspec import Struct

from lockstep.apps.lammps.image import ranks
from lockstep.apps.lammps.image.relocated import libc

ReadLater = Callable[[list[str]], Collection[str]]
"""Chooses, among the files that the script has written, those that it may yet read."""

STREAM_BYTES = 224  # A FILE of glibc, with its table of functions.
STREAMS_MAX = 4096
LAB = "LAMMPS_POTENTIALS"
"""The folder, among the inputs, in which LAMMPS finds the potentials of a lab."""

_HEAD_BYTES = 4096  # Of an open file. The keyword `overwrite` replaces all but the header.
_UNBUFFERED = 2
_DEVICES = ("/dev/null", "/dev/stdout", "/dev/stderr")
_SYSTEM = ("/proc/", "/sys/", "/etc/os-release")  # LAMMPS describes the machine from these.
_ENTRY_NAME_AT = 19  # In glibc's `dirent`.
_PIPE = re.compile(r'(?P<program>[^"]*?)(?P<writes>> *)?"(?P<name>.*)"')

for _name in ("fopen", "popen", "ftell"):
    getattr(libc, _name).restype = ctypes.c_int64


class Piece(Struct):
    """What was written to one file."""

    name: str
    data: bytes
    continues: bool  # It follows the file's earlier pieces. Otherwise it replaces them.
    head: bytes = b""  # It replaces the start of those, as when `dump dcd` counts its frames.
    takes_back: int = 0  # So many bytes at the end of those are of a failed step, and void.


class Stream(Struct):
    name: str
    mode: str
    program: str | None = None  # That compresses or expands the file.
    position: int = 0

    @property
    def writes(self) -> bool:
        return self.mode not in ("r", "rb")


class SavedFiles(Struct):
    streams: dict[int, Stream]  # By the address that LAMMPS knows.
    contents: dict[str, tuple[bytes, int]]  # The start of a file, and its length.
    spellings: dict[str, str] = {}
    folders: list[str] = []
    entered: str = ""
    forgotten: list[str] = []
    dropped: list[str] = []


def ascii_name(name: str) -> str:
    """A name that LAMMPS passes on unharmed, and that `Files` understands."""
    return re.sub(r"[^\0-\x7f]", lambda match: f"+U{ord(match[0]):06x}", name)


class Files:
    """Whatever path the script names, it writes within the working directory.

    Each rank has its own. LAMMPS has all ranks ask whether a file exists, and the one that wrote
    it read it. So another rank's file opens, but reading it fails.
    """

    def __init__(self, base: int, inputs: Mapping[str, Path], potentials: Path) -> None:
        self._base, self._inputs, self._potentials = base, inputs, potentials
        self._entries: Iterator[str] = iter(())  # Of the folder that is being listed.
        self._entry = ctypes.create_string_buffer(_ENTRY_NAME_AT + 256)
        self._spellings: dict[str, str] = {}  # The script's names, where the local ones differ.
        self._streams: dict[int, Stream] = {}
        self._originals: dict[int, int] = {}
        self._taken: dict[str, int] = {}  # Of files that go on: the bytes that are in pieces.
        self._heads: dict[str, bytes] = {}  # How those pieces begin.
        self._entered = ""  # The folder at which the script's names start.
        self._forgotten: set[str] = set()  # Deleted files, even if published or among the inputs.
        self._dropped: dict[str, None] = {}  # What an image has left out, in order.
        self._told: list[str] = []  # The names that the other ranks know of.
        self._elsewhere: set[str] = set()  # Those that they have told.
        self._has_news = False
        self.misread: str | None = None  # One of those that this rank has tried to read.

    def open(self, name: str, mode: str, program: str | None = None) -> int:
        free = (self._base + STREAM_BYTES * slot for slot in range(STREAMS_MAX))
        address = next((each for each in free if each not in self._streams), 0)
        if not address:
            return 0
        name = self.full_name(name)
        local = local_name(name)
        self._has_news |= not mode.startswith("r")
        if local != name and not mode.startswith("r"):
            self._spellings[local] = name
        if mode.startswith("w") or (mode.startswith("a") and local in self._forgotten):
            self._taken.pop(local, None)
            self._dropped.pop(local, None)
            self._forgotten.discard(local)
        elif mode.startswith("a") and not os.path.lexists(local):
            self._taken[local] = 0
            if plain_name(name) in set(self._inputs):  # The script reads it too.
                Path(local).parent.mkdir(parents=True, exist_ok=True)
                shutil.copyfile(self._inputs[plain_name(name)], local)
                self._taken[local] = Path(local).stat().st_size
        return self._open_at(address, Stream(name, mode, program), mode)

    def open_pipe(self, command: str, mode: str) -> int:
        """LAMMPS reads and writes compressed files through programs such as gzip."""
        match = _PIPE.fullmatch(command)
        return self.open(match["name"], mode, match["program"]) if match else 0

    def open_gzip(self, name: str, mode: str) -> int:
        """For zlib's `gzopen`, whose state an image could not hold. Its mode may end in a level."""
        level = f" -{max(1, int(mode[-1]))}" if mode[-1].isdecimal() else ""
        return self.open(name, mode[0], f"gzip{level}")

    def remove(self, name: str) -> int:
        """What has been published stays, and so does an input file."""
        local = local_name(self.full_name(name))
        self._taken.pop(local, None)
        self._spellings.pop(local, None)
        self._dropped.pop(local, None)
        Path(local).unlink(missing_ok=True)
        self._has_news = True
        return 0

    def rename(self, old: str, new: str) -> int:
        old, new = (local_name(self.full_name(name)) for name in (old, new))
        Path(old).rename(new)
        self._has_news = True
        self._taken = {name: size for name, size in self._taken.items() if name not in (old, new)}
        return 0

    def make_folders(self, names: list[str]) -> None:
        for name in names:
            Path(local_name(self.full_name(name))).mkdir(parents=True, exist_ok=True)

    def enter(self, folder: str) -> None:
        self._entered = self.full_name(folder)

    def forget(self, name: str) -> None:
        """Like `remove`, but the script does not find an input of that name either."""
        local = local_name(self.full_name(name))
        if any(local_name(each.name) == local for each in self._streams.values()):
            raise ranks.own_error(
                f"{name} is still open. Close it first, as with `undump` or `log`"
            )
        self.remove(name)
        self._forgotten.add(local)

    def copy(self, old: str, new: str) -> bool:
        """Returns whether there was anything to do."""
        source, local = self.find(old), local_name(name := self.full_name(new))
        if source is None or (own := local_name(self.full_name(old))) == local:
            return False
        self.forget(new)
        self._forgotten.remove(local)
        if Path(own).exists() or not (ranks.number() or own in self._elsewhere):
            Path(local).parent.mkdir(parents=True, exist_ok=True)
            shutil.copyfile(source, local)
            self._spellings[local] = name
        return True

    def open_folder(self, name: str) -> int:
        """For `opendir`. A folder holds the inputs and what the script has written."""
        self._entries = iter(self.names_in(name))
        return ctypes.addressof(self._entry)

    def next_entry(self) -> int:
        if (name := next(self._entries, None)) is None:
            return 0
        self._entry.value = bytes(_ENTRY_NAME_AT) + os.fsencode(ascii_name(name))[:255]
        return ctypes.addressof(self._entry)

    def names_in(self, folder: str) -> list[str]:
        paths = map(PurePath, [*map(local_name, self._inputs), *self.names(), *self._elsewhere])
        local = PurePath(local_name(self.full_name(folder)))
        return sorted({path.name for path in paths if path.parent == local})

    def is_folder(self, name: str) -> bool:
        return Path(local_name(self.full_name(name))).is_dir() or bool(self.names_in(name))

    def close(self, address: int) -> int:
        stream, handle = self._streams.pop(address, None), ctypes.c_void_p(address)
        if stream is None:  # It is from `tmpfile`, or LAMMPS closes it for the second time.
            is_ours = 0 <= address - self._base < STREAM_BYTES * STREAMS_MAX
            return -1 if is_ours else int(libc.fclose(handle))
        self._note_misreading(address, stream)
        failed = libc.fflush(handle) if stream.writes else 0
        libc.setvbuf(handle, None, _UNBUFFERED, 0)  # Frees its buffer.
        close = libc.pclose if stream.program else libc.fclose
        return int(close(ctypes.c_void_p(self._originals.pop(address))) or failed)

    def truncate(self, descriptor: int, length: int) -> int:
        for address, stream in self._streams.items():
            if libc.fileno(ctypes.c_void_p(address)) == descriptor:
                self._taken.pop(local_name(stream.name), None)
        return int(libc.ftruncate(descriptor, ctypes.c_int64(length)))

    def find(self, name: str) -> Path | None:
        """What the script has written under a name, or else its input file."""
        return self._find(self.full_name(name))

    def input(self, full_name: str) -> Path:
        if (path := self._inputs.get(plain_name(full_name))) is None:
            raise FileNotFoundError(f"the file {full_name} does not exist")
        return path.absolute()

    def full_name(self, name: str) -> str:
        """From the script's own folder on."""
        if not self._entered or name.startswith(f"{LAB}/"):
            return _true_name(name)
        return os.path.normpath(PurePath(self._entered, _true_name(name)))

    def _find(self, name: str) -> Path | None:
        if name.startswith(_SYSTEM) or PurePath(name).is_relative_to(self._potentials):
            return Path(name)
        if name in _DEVICES or os.path.lexists(local_name(name)):
            return Path(name if name in _DEVICES else local_name(name))
        if local_name(name) in self._elsewhere:
            return Path(os.devnull)
        return None if local_name(name) in self._forgotten else self._inputs.get(plain_name(name))

    def share_names(self) -> None:
        """All ranks call it together, and learn which files the others have."""
        names = self.names() if self._has_news and ranks.count() > 1 else self._told
        if ranks.anywhere(names != self._told):
            self._elsewhere = ranks.broadcast(set[str]().union(*ranks.gather(names))) - {*names}
        self._told, self._has_news = names, False

    def note_misreadings(self) -> None:
        for address, stream in self._streams.items():
            self._note_misreading(address, stream)

    def names(self) -> list[str]:
        return sorted(str(path) for path in Path().rglob("*") if path.is_file())

    def take_pieces(self) -> list[Piece]:
        """What has been written since the last call."""
        self._flush()
        pieces = []
        for name in self.names():
            with Path(name).open("rb") as file:
                before, self._heads[name] = self._heads.get(name, b""), file.read(_HEAD_BYTES)
                head = _changed_start(before, self._heads[name]) if name in self._taken else b""
                file.seek(self._taken.get(name, 0))
                # An empty file may replace one that was published before.
                if (data := file.read()) or head or name not in self._taken:
                    pieces.append(Piece(name, data, name in self._taken, head))
                self._taken[name] = file.tell()
        return pieces

    def save(self, read_later: ReadLater) -> SavedFiles:
        """Of what is only written, little need be kept: the rest is in pieces."""
        self._flush()
        contents, names = {}, self.names()
        whole = set(map(local_name, read_later([self._spellings.get(n, n) for n in names])))
        whole.update(local_name(each.name) for each in self._streams.values() if not each.writes)
        for name in sorted(whole.union(local_name(each.name) for each in self._streams.values())):
            if os.path.isfile(name):  # noqa: PTH113 (a Path raises on a name that is too long)
                with Path(name).open("rb") as file:
                    start = file.read(-1 if name in whole else _HEAD_BYTES)
                    contents[name] = (start, file.seek(0, os.SEEK_END))
        streams = {
            address: Stream(
                each.name, each.mode, each.program, libc.ftell(ctypes.c_void_p(address))
            )
            for address, each in self._streams.items()
        }
        made = sorted(str(path) for path in Path().rglob("*") if path.is_dir())
        whole.update(folders := sorted(read_later(made)))
        dropped = self._dropped | {name: None for name in (*names, *made) if name not in whole}
        spellings = {k: v for k, v in self._spellings.items() if k in contents or k in dropped}
        forgotten = sorted(self._forgotten)
        return SavedFiles(
            streams, contents, spellings, folders, self._entered, forgotten, [*dropped]
        )

    def lacking(self, read_later: ReadLater) -> list[str]:
        """What the script may read, although an earlier image has left it out."""
        names = [self._spellings.get(name, name) for name in (*self._dropped, *self.names())]
        return sorted(name for name in read_later(names) if local_name(name) in self._dropped)

    def load(self, saved: SavedFiles) -> None:
        self.close_all()
        for path in sorted(Path().rglob("*"), reverse=True):
            (path.rmdir if path.is_dir() else path.unlink)()
        self._entered = ""
        self.make_folders(saved.folders)
        self._entered, self._forgotten = saved.entered, {*saved.forgotten}
        self._heads = {name: start[:_HEAD_BYTES] for name, (start, _) in saved.contents.items()}
        self._spellings, self._dropped = dict(saved.spellings), dict.fromkeys(saved.dropped)
        self._taken = {name: length for name, (_, length) in saved.contents.items()}
        for name, (start, length) in saved.contents.items():
            Path(name).parent.mkdir(parents=True, exist_ok=True)
            Path(name).write_bytes(start)
            os.truncate(name, length)
        for address, stream in saved.streams.items():
            self._reopen(address, stream)
        self._has_news = True
        self.share_names()

    @contextlib.contextmanager
    def unwritten(self) -> Iterator[None]:
        """Takes back what is added to the open files meanwhile, such as an error in the log."""
        plain = (at for at, each in self._streams.items() if each.writes and not each.program)
        places = [(handle, libc.ftell(handle)) for handle in map(ctypes.c_void_p, plain)]
        try:
            yield
        finally:
            for handle, place in places:
                if libc.ftell(handle) > place >= 0:
                    libc.fseek(handle, ctypes.c_int64(place), os.SEEK_SET)
                    libc.ftruncate(libc.fileno(handle), ctypes.c_int64(place))

    @contextlib.contextmanager
    def passing(self) -> Iterator[None]:
        """Closes and removes the files that are made meanwhile, so that none is published.

        Their names start at the working directory, whichever folder the script has entered.
        """
        streams, names = {*self._streams}, {*self.names()}
        entered, self._entered = self._entered, ""
        try:
            yield
        finally:
            for address in self._streams.keys() - streams:
                self.close(address)
            for name in {*self.names()} - names:
                self.remove(name)
            self._entered = entered

    def close_all(self) -> None:
        for address in list(self._streams):
            self.close(address)

    def _note_misreading(self, address: int, stream: Stream) -> None:
        if local_name(stream.name) in self._elsewhere and libc.ferror(ctypes.c_void_p(address)):
            self.misread = stream.name

    def _flush(self) -> None:
        for address, stream in list(self._streams.items()):
            if stream.program and stream.writes:  # Compressed files can be joined.
                self.close(address)
                self._reopen(address, stream)
            elif stream.writes:
                libc.fflush(ctypes.c_void_p(address))

    def _reopen(self, address: int, stream: Stream) -> None:
        mode = stream.mode
        if mode.startswith("w"):
            mode = "a" if stream.program else "r+"
        if not self._open_at(address, stream, mode):
            raise OSError(ctypes.get_errno(), f"cannot open {stream.name} again")
        if not stream.program:
            libc.fseek(ctypes.c_void_p(address), ctypes.c_int64(stream.position), os.SEEK_SET)

    def _open_at(self, address: int, stream: Stream, mode: str) -> int:
        path: Path | None = Path(stream.name)
        if not stream.writes:
            path = self._find(stream.name)
        elif stream.name not in _DEVICES:
            path = Path(local_name(stream.name))
            path.parent.mkdir(parents=True, exist_ok=True)
        if path == Path(os.devnull) and local_name(stream.name) in self._elsewhere:
            mode = "w"
        if stream.program and path:
            arrow = {"r": "<", "w": ">", "a": ">>"}[mode[0]]
            command = f"{stream.program} {arrow} {shlex.quote(str(path))}"
            original = libc.popen(os.fsencode(command), b"r" if arrow == "<" else b"w")
        else:
            original = libc.fopen(os.fsencode(path or ""), mode.encode())
        if not original:
            return 0
        # LAMMPS keeps this pointer, so it gets a copy at an address that any process can give it.
        ctypes.memmove(address, original, STREAM_BYTES)
        self._streams[address], self._originals[address] = stream, original
        return address


def _changed_start(before: bytes, now: bytes) -> bytes:
    """Up to the last byte that differs."""
    if now.startswith(before):
        return b""
    pairs = enumerate(zip(before, now, strict=False), 1)
    return now[: max((end for end, (old, new) in pairs if old != new), default=0)]


def _true_name(name: str) -> str:
    return re.sub(r"\+U([\da-f]{6})", lambda match: chr(int(match[1], 16)), name)


def plain_name(name: str) -> str:
    """It keeps each `..`, since the folder before it may be a link."""
    return str(PurePath(name))


def local_name(name: str) -> str:
    return str(PurePath(*("_" if part in ("/", "..") else part for part in PurePath(name).parts)))
