"""Flushes the streams of a rank, or of a fork of it, and says which descriptors they have.

Each of Python's streams is noted when it is made. See journal/files-of-ranks.md.
"""

import contextlib
import ctypes
import fcntl
import functools
import gc
import io
import logging
import os
import signal
import stat
import sys
import tarfile
import threading
import time
import weakref
import zipfile
from collections.abc import Collection, Iterator
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from lockstep.errors import ProgramError
from lockstep.worker.gang.baton import native
from lockstep.worker.gang.files import closed_look, compressed, descriptors, holders, noting
from lockstep.worker.gang.files.descriptors import OpenFile, State

FLUSH_SIGNAL = signal.SIGRTMAX - 3
"""A fork of a rank answers it with a list of its open files, in the file at `answer_of`."""

_STREAM = io.IOBase.__mro__[1]  # The true base of all streams. `IOBase` is only abstract.
_BINARY = (io.FileIO, io.BufferedWriter, io.BufferedRandom)
_ARCHIVES = (zipfile.ZipFile, tarfile.TarFile)
_LOOKS_MAX, _OPENING_S = 3, 0.002
_CUT_OFF = "a program that it feeds through a pipe has ended, and its output for that is lost"


class _Writer(NamedTuple):
    """A stream or an archive, which lies `height` layers above its descriptor."""

    height: int
    fd: int
    object: Any


class Streams:
    """Ranks inherit it from their launcher."""

    def __init__(self, scratch: Path = Path(os.devnull)) -> None:
        """Flushes those that the program has opened while it loaded, or each rank would."""
        self._scratch = scratch.resolve()
        self._noted = weakref.WeakValueDictionary[int, Any]()
        self._unbuffered: set[bytes] = set()  # What Python code has opened with `os.open`.
        self._listed: set[tuple[int, bytes]] = set()
        self._hdf5: dict[int, Any] = {}
        self._rank, self._is_answering = os.getpid(), False
        self.inherited = descriptors.written_by(os.getpid(), self._scratch)
        if self.inherited:
            self._note_existing()
        self._shared = weakref.WeakValueDictionary(self._noted)
        with contextlib.suppress(OSError):
            self._flush()

    def adopt(self) -> None:
        """In a rank, before any code of the program."""
        self._rank = os.getpid()
        native.lockstep_cpp_watch()
        compressed.take_over()
        self._note_new_streams()
        for each in (sys.__stdout__, sys.__stderr__, sys.stdout, sys.stderr):
            if isinstance(each, _STREAM):  # The program may put a file below it.
                self._note(each)
        sys.addaudithook(self._note_unbuffered)
        signal.signal(FLUSH_SIGNAL, self._answer)
        os.register_at_fork(before=self._flush_for_fork)

    def print_instead(self, printed: Collection[int]) -> None:
        """In a rank: what it writes to those descriptors goes to its output, uncompressed."""
        plain = {*printed}
        for _, fd, stream in self._writers():
            if fd in printed and compressed.is_compressed(stream):
                plain.discard(fd)
                stream.write = io.FileIO(1, "w", closefd=False).write
        for fd in plain:
            os.dup2(1, fd, inheritable=False)

    def flush(self) -> list[OpenFile]:
        """Returns this process's open files."""
        files = self._flush_and_list()
        for _ in range(_LOOKS_MAX if threading.active_count() > 1 else 0):
            before, self._listed = self._listed, {each.key for each in files}
            if self._listed <= before:
                break
            time.sleep(_OPENING_S)  # Another thread may have a new file, and no stream for it yet.
            files = self._flush_and_list()
        self._unbuffered &= {each.path for each in files}
        return files

    def close(self) -> None:
        """As an exit would. Other ranks share the streams that were opened while loading."""
        self._flush()
        for _, fd, each in self._writers():
            if fd > 2 and id(each) not in self._shared:
                each.close()
        for fd in self._hdf5.keys() - {each.fd for each in self.inherited}:
            self._hdf5.pop(fd).close()

    def _flush_and_list(self) -> list[OpenFile]:
        files, states = descriptors.written_by(os.getpid(), self._scratch), self._flush()
        for each in files:
            if each.fd in states:
                each.state = states[each.fd]
            elif native.lockstep_is_flushed(each.fd) or self._is_unbuffered(each):
                each.state = State.FLUSHED
            if each.state is State.FLUSHED and self._is_held(each.fd):
                each.state = State.HELD
        return files

    def _is_held(self, fd: int) -> bool:
        """Whether a library lies above a descriptor that has been flushed."""
        with contextlib.suppress(OSError):  # A thread has just closed it.
            if not os.fstat(fd).st_size:
                top = next((each.object for each in self._writers() if each.fd == fd), None)
                if isinstance(top, _BINARY) and holders.has_library(top):
                    return True
        return bool(native.lockstep_library_may_hold(fd))

    def _is_unbuffered(self, file: OpenFile) -> bool:
        """A library may open a file that Python has only made, as with `Path.touch`."""
        is_foreign = native.lockstep_was_opened_outside(file.fd, ctypes.pythonapi.Py_Initialize)
        return file.path in self._unbuffered and not is_foreign

    def _flush(self) -> dict[int, State]:
        _flush_held_records()
        states, unended = dict[int, State](), set[int]()
        for _, fd, each in self._writers():
            state = State.FLUSHED
            try:
                if isinstance(each, zipfile.ZipFile):  # Its directory can be made again.
                    state = State.ENDED
                    if each._writing:  # type: ignore[attr-defined]
                        unended.add(fd)
                elif compressed.is_compressed(each):
                    state = State.ENDED
                    if not compressed.end_stream(each):
                        unended.add(fd)
                elif isinstance(each, tarfile.TarFile):
                    if _file_of_tar_stream(each):  # It holds a block back.
                        unended.add(fd)
                    else:
                        closed_look.end_tar(each, fd)
                else:
                    compressed.flush_above(each)
            except ValueError:  # A thread has just closed it.
                pass
            except BrokenPipeError:
                if fd > 2:
                    raise ProgramError(_CUT_OFF) from None
            states[fd] = max(state, states.get(fd, state))
        if native.lockstep_flush():
            raise OSError(error := ctypes.get_errno(), os.strerror(error))
        if os.getpid() == self._rank:  # A fork's flush would put stale bytes into the file.
            self._hdf5 = dict(_flushed_hdf5())
        ended = dict.fromkeys(self._hdf5, State.ENDED)
        return states | ended | dict.fromkeys(unended, State.UNKNOWN)

    def _writers(self) -> list[_Writer]:
        """Those above files and pipes. A wrapper comes before what it wraps."""
        found = []
        for each in filter(_is_writing, (ref() for ref in self._noted.valuerefs())):
            if place := _place_of(each):
                found.append(_Writer(*place, each))
        return sorted(found, key=lambda each: -each.height)

    def _note(self, stream: Any) -> None:
        self._noted[id(stream)] = stream

    def _note_existing(self) -> None:
        was_frozen = gc.get_freeze_count()
        gc.unfreeze()
        for kind in (_STREAM, *_ARCHIVES):
            for each in noting.instances(kind):
                self._note(each)
        if was_frozen:
            gc.freeze()

    def _note_new_streams(self) -> None:
        def new(base: type, kind: type, *arguments: Any, **options: Any) -> Any:
            inherited = super(base, kind).__new__  # type: ignore[arg-type]
            if inherited is object.__new__:
                arguments, options = (), {}
            self._note(made := inherited(kind, *arguments, **options))
            return made

        def note(stream: Any) -> None:
            self._note(stream)
            if isinstance(stream, _BINARY) and (caller := sys._getframe().f_back):
                holders.note_opener(stream, caller.f_globals.get("__name__"))

        noting.watch(note, *_BINARY, io.TextIOWrapper)
        for base in (io.IOBase, *_ARCHIVES):
            base.__new__ = staticmethod(functools.partial(new, base))  # type: ignore[method-assign]

    def _note_unbuffered(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event == "open" and arguments[1] is None and arguments[2] & os.O_ACCMODE:
            self._unbuffered.add(os.fsencode(os.path.realpath(arguments[0])))

    def _flush_for_fork(self) -> None:
        """Or the fork would write its copy of each buffer too."""
        with contextlib.suppress(Exception):
            self._flush()

    def _answer(self, *_: object) -> None:
        """If it has interrupted a write, it fails, and is asked again."""
        if self._is_answering:
            return
        self._is_answering = True
        with contextlib.suppress(Exception):
            answer = answer_of(os.getpid(), self._scratch)
            answer.with_suffix(".draft").write_bytes(msgspec.msgpack.encode(self.flush()))
            answer.with_suffix(".draft").replace(answer)
        self._is_answering = False


def answer_of(pid: int, scratch: Path) -> Path:
    return scratch / f"open-files-{pid}"


def _is_writing(each: Any) -> bool:
    try:
        if isinstance(each, zipfile.ZipFile):
            return bool(each.fp) and each.mode != "r"
        if isinstance(each, tarfile.TarFile):
            return not each.closed and each.mode != "r"  # type: ignore[attr-defined]
        # A class of the program's may write without saying so.
        return not each.closed and (each.writable() or not each.readable())
    except Exception:  # It is gone, detached or half made.
        return False


def _place_of(each: Any, above: tuple[int, ...] = ()) -> tuple[int, int] | None:
    """Its height, and the descriptor of the file or the pipe that it writes to."""
    if file := _file_of_tar_stream(each):
        return (1, file.fd) if hasattr(file, "fd") else _above(_place_of(file))
    if isinstance(each, io.FileIO) or not (below := [*_streams_in(each)]):
        with contextlib.suppress(Exception):  # An object of any class may be asked.
            mode = os.fstat(fd := each.fileno()).st_mode
            is_written = fcntl.fcntl(fd, fcntl.F_GETFL) & os.O_ACCMODE
            if is_written and (stat.S_ISREG(mode) or stat.S_ISFIFO(mode)):
                return int(not isinstance(each, io.FileIO)), fd
        return None
    places = (_place_of(it, (*above, id(each))) for it in below if id(it) not in above)
    return _above(max(filter(None, places), default=None))


def _above(place: tuple[int, int] | None) -> tuple[int, int] | None:
    return place and (place[0] + 1, place[1])


def _file_of_tar_stream(each: Any) -> Any:
    """What an archive in a mode such as `w|` writes to."""
    inner = each.fileobj if isinstance(each, tarfile.TarFile) else None
    return vars(inner)["fileobj"] if type(inner).__name__ == "_Stream" else None


def _streams_in(each: Any) -> Iterator[Any]:
    if isinstance(each, io.TextIOWrapper):
        yield each.buffer
    elif isinstance(each, io.BufferedWriter | io.BufferedRandom):
        yield each.raw
    else:
        values = [*getattr(each, "__dict__", {}).values()]
        yield from (it for it in values if issubclass(type(it), _STREAM) and it is not each)


def _flush_held_records() -> None:
    """Those that `logging` would write at an exit."""
    if handlers := sys.modules.get("logging.handlers"):
        for each in [ref() for ref in logging._handlerList]:  # type: ignore[attr-defined]
            if isinstance(each, handlers.MemoryHandler) and getattr(each, "flushOnClose", False):
                each.flush()


def _flushed_hdf5() -> Iterator[tuple[int, Any]]:
    """h5py lists its files itself."""
    if h5py := sys.modules.get("h5py"):
        for file in map(h5py.File, h5py.h5f.get_obj_ids(types=h5py.h5f.OBJ_FILE)):
            if file.mode != "r" and file.driver == "sec2":
                file.flush()
                closed_look.free_hdf5(file.id.get_vfd_handle(), file.userblock_size)
                yield file.id.get_vfd_handle(), file.id
