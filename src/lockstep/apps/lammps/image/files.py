"""The files of an instance: finds what it reads, keeps what it writes, and reopens both."""

import contextlib
import copy
import ctypes
import errno
import itertools
import os
import re
import shutil
from collections.abc import Callable, Collection, Iterator, Mapping
from pathlib import Path, PurePath

from msgspec import Struct

from lockstep import ProgramError, Stored
from lockstep.apps.lammps.image import ranks
from lockstep.apps.lammps.image.other_ranks import Copy, Holdings, OtherRanks, Succession
from lockstep.apps.lammps.image.patched import Patch, Patched
from lockstep.apps.lammps.image.places import Places, ascii_name, plain_name, true_name
from lockstep.apps.lammps.image.relocated import libc
from lockstep.apps.lammps.image.streams import STREAMS_MAX, Stream, Streams, descriptor_of

ReadLater = Callable[[list[str]], Collection[str]]
"""Chooses, among the files that the script has written, those that it may yet read."""

LAB = "LAMMPS_POTENTIALS"
"""The folder, among the inputs, in which LAMMPS finds the potentials of a lab."""
PLUMED_KERNEL = "PLUMED_KERNEL"
LEFT_BEHIND = "lies beside the script and has not travelled"
SHORTAGES = (errno.ENOMEM, errno.ENOSPC, errno.EDQUOT, errno.EIO, errno.EMFILE, errno.EROFS)
"""The errors for which a machine is to blame, and not the script."""

_HOME = "/proc/self/cwd"  # The script's folder, in a path that means it to plain LAMMPS too.
_HEAD_BYTES = 4096  # Of an open file, in which `dump dcd` counts its frames.
_DEVICES = ("/dev/null", "/dev/stdout", "/dev/stderr")
_SYSTEM = ("/proc/", "/sys/", "/etc/os-release")  # LAMMPS describes the machine from these.
_OF_KIM = re.compile(r"/.*/\.kim-api/.*")  # Its settings, which say where a machine has models.
_HEADER_BYTES_MAX = 1 << 16  # Of a file that a library writes by itself.
_ENTRY_NAME_AT = 19  # In glibc's `dirent`.
_PIPE = re.compile(r'(?P<program>[^"]*?)(?P<writes>> *)?"(?P<name>.*)"')


class Piece(Struct):
    """What was written to one file."""

    name: str
    data: bytes | Stored
    continues: bool  # It follows the file's earlier pieces. Otherwise it replaces them.
    head: bytes = b""  # It replaces the start of those, as when `dump dcd` counts its frames.
    takes_back: int = 0  # So many bytes at the end of those are of a failed step, and void.
    patches: list[Patch] = []  # They replace bytes anywhere in those.
    turn: int = 0  # Within its step. Another rank's piece of a later turn follows it.

    @property
    def own_bytes(self) -> bytes:
        """Where it was written, before it is stored."""
        assert isinstance(self.data, bytes)
        return self.data


class SavedFiles(Struct):
    streams: dict[int, Stream]  # By the address that LAMMPS knows.
    contents: dict[str, tuple[bytes, int]]  # The start of a file, and its length.
    spellings: dict[str, str] = {}
    folders: list[str] = []
    entered: str = ""
    forgotten: list[str] = []
    dropped: list[str] = []
    publishes_appended: bool = False  # What a file held before the run. Up to 0.8.0, none did.
    temporary: list[str] = []  # A library's folders, whose files are kept and not published.
    reopened: list[str] = []
    patched: dict[str, Patched] = {}


class Files:
    """Whatever path the script names, it writes within the working directory.

    Each rank has its own. One that opens another rank's file gets a copy of it as it then is.
    """

    left_behind: Collection[str] = ()
    """Files that a library may look for, and must not take for missing."""

    def __init__(self, base: int, inputs: Mapping[str, Path], potentials: Path) -> None:
        self._inputs, self._potentials = inputs, potentials
        self._entries: Iterator[str] = iter(())  # Of the folder that is being listed.
        self._entry = ctypes.create_string_buffer(_ENTRY_NAME_AT + 256)
        self._places = Places()
        self.streams = Streams(base)
        self._taken: dict[str, int] = {}  # Of files that go on: the bytes that are in pieces.
        self._heads: dict[str, bytes] = {}  # How those pieces begin.
        self._entered = ""  # The folder at which the script's names start.
        self._forgotten: set[str] = set()  # Deleted files, even if published or among the inputs.
        self._dropped: dict[str, None] = {}  # What an image has left out, in order.
        self._others = OtherRanks()
        self._has_news = False
        self._begun: dict[str, bool] = {}  # As in `Holdings`.
        ranks.answer = self._copy_for_another
        self._publishes_appended = True
        self.inherited: dict[str, int] = {}  # So many bytes of an appended file are the input's.
        self.continued: set[str] = set()  # The names that were first opened to append.
        self.visited: set[str] = set()  # The folders that have been entered.
        self.wanted: set[str] = set()  # Those that LAMMPS has tried to read.
        self._read_back: set[str] = set()  # Those of them that it had written.
        self._passing: str | None = None  # How the names of the files of `passing` begin.
        self._passed: set[str] = set()
        self._failure: str | None = None  # Of the first write that has failed.
        self._unsent: str | None = None  # One of those `left_behind` that it has tried to read.
        self._missed: set[str] = set()  # Dropped files that it has tried to read.
        self._lost: str | None = None  # One that it has tried to move.
        self._temporary: list[str] = []
        self._reopened: set[str] = set()
        self._patched: dict[str, Patched] = {}
        self._closers: dict[int | str, Callable[[], bool]] = {}  # By their streams or files.

    def open(self, name: str, mode: str, program: str | None = None) -> int:
        if not (address := self.streams.free_address()):
            return 0
        name = self.full_name(name)
        if mode.startswith("r"):
            self.to_read(name)
            return self._open_at(address, Stream(name, mode, program), mode)
        is_unwanted = self._passing is not None and not name.startswith(self._passing)
        if is_unwanted or _OF_KIM.fullmatch(name):
            return self._open_at(address, Stream(os.devnull, mode), mode)
        try:
            self._prepare_to_write(name, appends=mode.startswith("a"))
        except OSError as error:
            if error.errno in SHORTAGES:  # Some styles go on without their file.
                self._note_failure(name, os.strerror(error.errno))
            raise
        return self._open_at(address, Stream(name, mode, program), mode)

    def _prepare_to_write(self, name: str, appends: bool) -> None:
        """The file exists from here on, although a program such as gzip opens it only later."""
        if name in _DEVICES:
            return
        local, self._has_news = self._places.claim(name), True
        self._missed.discard(local)  # LAMMPS has only looked whether it can write there.
        self._begun[local] = appends and self._begun.get(local, True)
        if self._passing is not None:
            self._passed.add(name)
        Path(local).parent.mkdir(parents=True, exist_ok=True)
        if not appends or local in self._forgotten:
            self._taken.pop(local, None)
            self._dropped.pop(local, None)
            self._patched.pop(local, None)
            self._forgotten.discard(local)
            Path(local).write_bytes(b"")
        elif not os.path.lexists(local):
            Path(local).touch()
            self.continued.update(_forms_of(name))
            is_new = local not in self._dropped and local not in self._others.names
            if is_new and (earlier := self._travelling(name)):
                shutil.copyfile(earlier, local)
                self.inherited[local] = earlier.stat().st_size
            self._taken[local] = 0 if self._publishes_appended else Path(local).stat().st_size

    def _travelling(self, name: str) -> Path | None:
        """The input of that name, without taking on one that no line has named."""
        known = set(self._inputs)
        return next((self._inputs[each] for each in _forms_of(name) if each in known), None)

    def open_for_library(self, name: str, mode: str) -> int:
        """Returns the slot of a stream that stands for a file which the library writes itself."""
        if not (address := self.open(name, mode)):
            raise OSError(f"cannot write {name}")
        return self.streams.slot_of(address)

    def keep_header(self, name: str) -> None:
        """Of a file that a library closes after each frame, and opens again to add the next."""
        self._reopened.add(self._local(name))

    def lend_to_library(self, slot: int, close: Callable[[], bool]) -> Path:
        """Its file, until `close` is called. That returns whether all has been written."""
        self._closers[address := self.streams.address_of(slot)] = close
        return Path(self._places.of(self.streams[address].name)).absolute()

    def begin_patched(self, full_name: str) -> None:
        self._take_back_lent()
        self._prepare_to_write(full_name, appends=False)
        self._patched[self._places.of(full_name)] = Patched()

    def patched(self, full_name: str) -> Patched:
        return self._patched[self._places.of(full_name)]

    def lend_patched(self, full_name: str, close: Callable[[], bool]) -> Path:
        """Like `lend_to_library`."""
        self._closers[local := self._places.of(full_name)] = close
        return Path(local).absolute()

    def _take_back_lent(self) -> None:
        for name in [each for each in self._closers if isinstance(each, str)]:
            if not self._closers.pop(name)():
                self._note_failure(name, None)

    def close_slot(self, slot: int) -> int:
        return self.close(self.streams.address_of(slot))

    def make_temporary(self, template: str) -> str:
        """For `mkdtemp`. Every machine gives it the same name."""
        names = (f"{template[:-6]}{number:06}" for number in itertools.count())
        name = next(each for each in names if not self.is_temporary(each))
        self._temporary.append(self._local(name))
        return name

    def is_temporary(self, name: str) -> bool:
        return self._is_temporary(self._local(name))

    def _is_temporary(self, local: str) -> bool:
        return any(PurePath(local).is_relative_to(each) for each in self._temporary)

    def access(self, name: str) -> int:
        """Libraries ask so for a file that they would move aside. An input stays where it is."""
        is_known = (local := self._local(name)) in self._dropped or local in self._others.names
        if not (is_known or os.path.lexists(local)):
            raise FileNotFoundError(errno.ENOENT, name)
        return 0

    def is_readable(self, name: str) -> bool:
        """LAMMPS has all ranks ask that of a file which only one reads, so it fetches no copy."""
        return (path := self.to_read(self.full_name(name))) is not None and os.access(path, os.R_OK)

    def present_folder(self) -> str:
        """For `getcwd`. It is the same on every machine."""
        return str(PurePath(_HOME, self._entered))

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
        local = self._local(name)
        self._taken.pop(local, None)
        self._dropped.pop(local, None)
        Path(local).unlink(missing_ok=True)
        self._has_news = True
        return 0

    def unlink(self, name: str) -> int:
        """Like `remove`, but the script does not find an input of that name either."""
        if (local := self._local(name)) in self._temporary:
            self._temporary.remove(local)
            shutil.rmtree(local, ignore_errors=True)
        if self._travelling(self.full_name(name)):
            self._forgotten.add(self._local(name))
        return self.remove(name)

    def rename(self, old: str, new: str) -> int:
        self._take_back_lent()
        source = self.to_read(self.full_name(old))
        old, new = self._local(old), self._places.claim(self.full_name(new))
        if old in self._dropped:
            self._lost = self._lost or old
        if source and not os.path.lexists(old) and old not in self._others.names:  # An input.
            shutil.copyfile(source, new)
            self._forgotten.add(old)
        else:
            Path(old).rename(new)
        self._dropped.pop(new, None)
        self._has_news = True
        self._taken = {name: size for name, size in self._taken.items() if name not in (old, new)}
        return 0

    def make_folders(self, names: list[str]) -> None:
        for name in names:
            Path(self._local(name)).mkdir(parents=True, exist_ok=True)

    def enter(self, folder: str) -> None:
        self._entered = self.full_name(folder)
        self.visited.add(self._entered)

    def forget(self, name: str) -> None:
        """Like `unlink`, also for an input that only a later line would take on."""
        local = self._local(name)
        if any(self._places.of(each.name) == local for each in self.streams.values()):
            raise ranks.own_error(
                f"{name} is still open. Close it first, as with `undump` or `log`"
            )
        self.remove(name)
        self._forgotten.add(local)

    def copy(self, old: str, new: str) -> bool:
        """Returns whether there was anything to do."""
        self._take_back_lent()
        source, own = self.to_read(self.full_name(old)), self._local(old)
        if source is None or own == self._local(new):
            return False
        local = self._places.claim(self.full_name(new))
        self.forget(new)
        self._forgotten.remove(local)
        if Path(own).exists() or not (ranks.number() or own in self._others.names):
            Path(local).parent.mkdir(parents=True, exist_ok=True)
            shutil.copyfile(source, local)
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
        return [name for name in self.paths_in(folder) if "/" not in name]

    def paths_in(self, folder: str) -> list[str]:
        """Of the files at any depth, from that folder on."""
        inputs = {*map(self._places.of, self._inputs)} - self._forgotten
        paths = map(PurePath, [*inputs, *self.names(), *self._others.names])
        local = PurePath(self._local(folder))
        return sorted({str(path.relative_to(local)) for path in paths if local in path.parents})

    def is_folder(self, name: str) -> bool:
        return Path(self._local(name)).is_dir() or bool(self.paths_in(name))

    def remove_folder(self, name: str) -> None:
        """Unless it has files."""
        for folder, _, _ in os.walk(self._local(name), topdown=False):
            with contextlib.suppress(OSError):
                Path(folder).rmdir()

    def close(self, address: int) -> int:
        stream, handle = self.streams.take(address), ctypes.c_void_p(address)
        if stream is None:  # It is from `tmpfile`, or LAMMPS closes it for the second time.
            is_ours = 0 <= self.streams.slot_of(address) < STREAMS_MAX
            return -1 if is_ours else int(libc.fclose(handle))
        if stream.writes:
            self._write_out(address, stream)
        status = self.streams.release(address, stream)
        if status and stream.writes:
            why = f"`{stream.program.strip()}` has failed" if stream.program else None
            self._note_failure(stream.name, why)
        return status

    def truncate(self, descriptor: int, length: int) -> int:
        if address := self.streams.with_descriptor(descriptor):
            self._taken.pop(self._places.of(self.streams[address].name), None)
        return int(libc.ftruncate(descriptor, ctypes.c_int64(length)))

    def find(self, name: str) -> Path | None:
        """What the script has written under a name, or else its input file."""
        return self._find(self.full_name(name))

    def to_read(self, full_name: str) -> Path | None:
        """Like `find`. If an image has left the file out, `misreading` says so from now on."""
        self.wanted.add(full_name)
        if (local := self._places.of(full_name)) in self._dropped and not Path(local).is_dir():
            self._missed |= {local} - self._reopened - self._patched.keys()
        if os.path.lexists(local):
            self._read_back.add(self._places.name_at(local))
        if (path := self._find(full_name)) is None and local not in self._forgotten:
            is_unsent = os.path.normpath(full_name) in self.left_behind
            self._unsent = self._unsent or (full_name if is_unsent else None)
        return path

    def take_read_back(self) -> set[str]:
        """Its own files that LAMMPS has opened to read since the last call."""
        names, self._read_back = self._read_back, set()
        return names

    def contents(self, full_name: str, is_steady: bool = False) -> Path | None:
        """Like `find`, with a copy of another rank's file. Only within a command.

        One that `is_steady` is copied only once in it.
        """
        path, local = self._find(full_name), self._places.of(full_name)
        is_elsewhere = path is None or local in self._others.names
        is_only_opened = path == Path(local) and not path.stat().st_size
        if ranks.count() == 1 or not (is_elsewhere or is_only_opened):
            return path
        return self._others.copy_of(local, is_steady) or (None if is_elsewhere else path)

    def _copy_for_another(self, local: str) -> Copy | None:
        if local in self._dropped and not Path(local).is_dir():
            self._missed |= {local} - self._reopened - self._patched.keys()
        if not os.path.isfile(local):  # noqa: PTH113 (a Path raises on a name that is too long)
            return None
        return Copy(Path(local).read_bytes(), self._taken.get(local))

    def input(self, full_name: str) -> Path:
        if (path := self._input(full_name)) is None:
            raise FileNotFoundError(f"the file {full_name} does not exist")
        return path.absolute()

    def full_name(self, name: str) -> str:
        """From the script's own folder on."""
        if name.startswith(f"{_HOME}/"):
            return true_name(os.path.normpath(name.removeprefix(_HOME).lstrip("/")))
        if not self._entered or name.startswith(f"{LAB}/"):
            return true_name(name)
        return os.path.normpath(PurePath(self._entered, true_name(name)))

    def _local(self, name: str) -> str:
        return self._places.of(self.full_name(name))

    def _input(self, name: str) -> Path | None:
        return next(filter(None, map(self._inputs.get, _forms_of(name))), None)

    def _is_of_the_machine(self, name: str) -> bool:
        if name.startswith(_SYSTEM) or name in (*_DEVICES, os.environ.get(PLUMED_KERNEL)):
            return True
        return bool(_OF_KIM.fullmatch(name)) or PurePath(name).is_relative_to(self._potentials)

    def _find(self, name: str) -> Path | None:
        """Another rank's file is there, but only `contents` has its bytes."""
        if self._is_of_the_machine(name):
            return Path(name)
        if os.path.lexists(local := self._places.of(name)):
            return Path(local)
        if local in self._others.names:
            return Path(os.devnull)
        return None if local in self._forgotten else self._input(name)

    def share_names(self) -> None:
        """All ranks call it together, and learn which files the others have."""
        has_news, self._has_news = self._has_news, False
        begun, self._begun = self._begun, {}
        if ranks.count() == 1:
            return
        writing = {self._places.of(each.name) for each in self.streams.values() if each.writes}
        own = Holdings(self.names() if has_news else self._others.told, begun, writing)
        if successions := self._others.share(own):
            self._hand_over(successions)
        self._forgotten -= self._others.names  # Another rank has written them anew.

    def _hand_over(self, successions: list[Succession]) -> None:
        """A file that several ranks write in turn stays only with the last."""
        for name, before, heir in successions:
            if heir == ranks.number():
                self.flush()
                earlier, taken = ranks.ask(before, name)
                Path(name).write_bytes(earlier + Path(name).read_bytes())
                self._taken.pop(name, None)
                self._taken |= {} if taken is None else {name: taken}
        ranks.anywhere(False)  # All have answered.
        for name, before, _ in successions:
            if before == ranks.number():
                self._taken.pop(name, None)
                Path(name).unlink()

    def misreading(self) -> str | None:
        """Says so if LAMMPS has read something else than it would have by itself."""
        if self._unsent:
            return (
                f"a library looks for {self._unsent}, which {LEFT_BEHIND}. List it in `files`, "
                "or move it away, and resume"
            )
        if missed := self._lost or min(self._missed, default=None):
            return (
                f"the run has published {self._places.name_at(missed)} and not kept it, "
                "since no line seemed to read it. Name it more plainly here"
            )
        return None

    def names(self) -> list[str]:
        return sorted(str(path) for path in Path().rglob("*") if path.is_file())

    def take_pieces(self, turn: int = 0) -> list[Piece]:
        """What has been written since the last call."""
        self.flush()
        pieces = []
        for name in itertools.filterfalse(self._is_temporary, self.names()):
            with Path(name).open("rb") as file:
                before, self._heads[name] = self._heads.get(name, b""), file.read(_HEAD_BYTES)
                head = _changed_start(before, self._heads[name]) if name in self._taken else b""
                patches = self._patched[name].take(Path(name)) if name in self._patched else []
                head *= name not in self._patched
                file.seek(self._taken.get(name, 0))
                # An empty file may replace one that was published before.
                if (data := file.read()) or head or patches or name not in self._taken:
                    pieces.append(Piece(name, data, name in self._taken, head, 0, patches, turn))
                self._taken[name] = file.tell()
        return pieces

    def save(self, read_later: ReadLater) -> SavedFiles:
        """Of what is only written, little need be kept: the rest is in pieces."""
        self.flush()
        contents, names = {}, self.names()
        whole = self._chosen(read_later, names) | {*filter(self._is_temporary, names)}
        kept: dict[str, int] = dict.fromkeys(whole, -1)  # So many bytes of each.
        for each in self.streams.values():
            local, start = self._places.of(each.name), max(_HEAD_BYTES, each.header_bytes or 0)
            if not each.writes:
                whole.add(local)
            kept[local] = -1 if local in whole else start
        kept |= dict.fromkeys(self._reopened - whole, _HEADER_BYTES_MAX)
        kept |= dict.fromkeys(self._patched.keys() - whole, 0)
        for name, size in sorted(kept.items()):
            if os.path.isfile(name):  # noqa: PTH113 (a Path raises on a name that is too long)
                with Path(name).open("rb") as file:
                    contents[name] = (file.read(size), file.seek(0, os.SEEK_END))
        streams = {address: self.streams.as_it_stands(address) for address in self.streams}
        made = sorted(str(path) for path in Path().rglob("*") if path.is_dir())
        whole.update(folders := sorted(read_later(made)))
        whole.update(name for name, (start, length) in contents.items() if len(start) == length)
        dropped = self._dropped | {name: None for name in (*names, *made) if name not in whole}
        return SavedFiles(
            streams,
            contents,
            self._places.saved(),
            folders,
            self._entered,
            sorted(self._forgotten),
            [*dropped],
            self._publishes_appended,
            [*self._temporary],
            sorted(self._reopened),
            copy.deepcopy(self._patched),
        )

    def lacking(self, read_later: ReadLater) -> list[str]:
        """What the script may read, although an earlier image has left it out."""
        wanted = self._chosen(read_later, [*self._dropped, *self.names()])
        return sorted(map(self._places.name_at, wanted.intersection(self._dropped)))

    def _chosen(self, read_later: ReadLater, names: list[str]) -> set[str]:
        return {*map(self._places.of, read_later([*map(self._places.name_at, names)]))}

    def load(self, saved: SavedFiles) -> None:
        self.close_all()
        for path in sorted(Path().rglob("*"), reverse=True):
            (path.rmdir if path.is_dir() else path.unlink)()
        for name in saved.folders:
            Path(name).mkdir(parents=True, exist_ok=True)
        self._failure, self._lost, self._unsent, self._missed = None, None, None, set()
        self._temporary, self._reopened = [*saved.temporary], {*saved.reopened}
        self._publishes_appended = saved.publishes_appended
        self._entered, self._forgotten = saved.entered, {*saved.forgotten}
        self._heads = {name: start[:_HEAD_BYTES] for name, (start, _) in saved.contents.items()}
        self._places, self._dropped = Places(saved.spellings), dict.fromkeys(saved.dropped)
        self._taken = {name: length for name, (_, length) in saved.contents.items()}
        for name, (start, length) in saved.contents.items():
            Path(name).parent.mkdir(parents=True, exist_ok=True)
            Path(name).write_bytes(start)
            os.truncate(name, length)
        self._patched = {k: copy.deepcopy(v) for k, v in saved.patched.items() if k in self._taken}
        for name, each in self._patched.items():
            each.restore(Path(name))
        self._has_news, self._begun = True, {}
        self.share_names()
        for address, stream in saved.streams.items():
            self._reopen(address, stream)
        ranks.anywhere(False)  # Until all have the files that they read.

    def undoer(self) -> Callable[[], None]:
        """A function that puts each file that is being read back to its present place."""
        read = (at for at, each in self.streams.items() if not (each.writes or each.program))
        streams = {address: self.streams.as_it_stands(address) for address in read}

        def undo() -> None:
            for address, stream in streams.items():
                self.close(address)  # At the file's end, LAMMPS may have done so itself.
                self._reopen(address, stream)
            ranks.anywhere(False)  # As in `load`.

        return undo

    def compressed(self) -> set[str]:
        """The open files to which each `flush` adds an empty stream."""
        return {self._places.of(each.name) for each in self.streams.values() if each.program}

    @contextlib.contextmanager
    def passing(self, prefix: str) -> Iterator[None]:
        """The files that are written meanwhile under that `prefix` are removed, and not published.

        Any other that is opened, as by a dump that LAMMPS sets up, stays as it is.
        """
        streams, self._passing, self._passed = {*self.streams}, prefix, set()
        with self.at_home():
            try:
                yield
            finally:
                for address in self.streams.keys() - streams:
                    self.close(address)
                for name in self._passed:
                    self.remove(name)
                self._passing = None

    @contextlib.contextmanager
    def at_home(self) -> Iterator[None]:
        """Meanwhile names start at the script's own folder, whichever it has entered."""
        entered, self._entered = self._entered, ""
        try:
            yield
        finally:
            self._entered = entered

    def close_all(self) -> None:
        self._take_back_lent()
        for address in list(self.streams):
            self.close(address)

    def flush(self) -> None:
        """Raises if any write has failed. LAMMPS itself checks only a few of them."""
        self._take_back_lent()
        for address, stream in list(self.streams.items()):
            if stream.program and stream.writes:  # Compressed files can be joined.
                self.close(address)
                self._reopen(address, stream)
            elif stream.writes:
                self._write_out(address, stream)
        if self._failure:
            raise ProgramError(self._failure)

    def _write_out(self, address: int, stream: Stream) -> None:
        if (close := self._closers.pop(address, None)) and not close():
            self._note_failure(stream.name, None)
        if libc.fflush(handle := ctypes.c_void_p(address)):
            self._note_failure(stream.name, os.strerror(ctypes.get_errno()))
        elif libc.ferror(handle):
            self._note_failure(stream.name, None)

    def _note_failure(self, name: str, why: str | None) -> None:
        if not self._failure and name not in _DEVICES:
            self._failure = (
                f"Error writing {name}: {why or 'a write has failed'}. On {os.uname().nodename}, a "
                f"step's files pass through {Path.cwd()}, where "
                f"{shutil.disk_usage('.').free:,} bytes are free"
            )

    def _reopen(self, address: int, stream: Stream) -> None:
        mode = stream.mode
        if mode.startswith("w"):
            mode = "a" if stream.program else "r+"
        if not self._open_at(address, stream, mode):
            raise OSError(ctypes.get_errno(), f"cannot open {stream.name} again")
        if not stream.program:  # After `fseek`, `ftell` would miss what passes the stream by.
            libc.lseek(descriptor_of(address), ctypes.c_int64(stream.position), os.SEEK_SET)

    def _open_at(self, address: int, stream: Stream, mode: str) -> int:
        path: Path | None = Path(stream.name)
        if not stream.writes:
            path = self.contents(stream.name)
        elif stream.name not in _DEVICES:
            path = Path(self._places.of(stream.name))
            path.parent.mkdir(parents=True, exist_ok=True)
        return self.streams.open(address, stream, path, mode)


def _changed_start(before: bytes, now: bytes) -> bytes:
    """Up to the last byte that differs."""
    if now.startswith(before):
        return b""
    pairs = enumerate(zip(before, now, strict=False), 1)
    return now[: max((end for end, (old, new) in pairs if old != new), default=0)]


def _forms_of(name: str) -> tuple[str, str]:
    """Of an input. The folder before a `..` may be a link, or one that only the script makes."""
    return plain_name(name), os.path.normpath(name)
