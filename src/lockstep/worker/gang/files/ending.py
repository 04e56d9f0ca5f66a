"""Does for a rank what an exit does for a program, since its process is only ever killed."""

import atexit
import contextlib
import ctypes
import fcntl
import functools
import gc
import importlib
import io
import logging
import multiprocessing.util
import os
import stat
import threading
import weakref
from collections.abc import Callable, Collection, Iterator
from pathlib import Path
from typing import Any, ClassVar

from lockstep.worker.gang.baton import native
from lockstep.worker.gang.files import compressed
from lockstep.worker.gang.links import switchboard
from lockstep.worker.gang.mpi import mpi_library

_STREAM = io.IOBase.__mro__[1]  # The true base of all file objects. `IOBase` is only abstract.
_ZIP, _TAR = ("zipfile", "ZipFile"), ("tarfile", "TarFile")
_HDF5 = ("h5py", "File")
_WAITS = [("queues", "Queue", "get"), ("queues", "SimpleQueue", "get")]
_WAITS += [("connection", "Connection", name) for name in ("recv", "poll")]

_libc = ctypes.CDLL(None, use_errno=True)


class _KeepAlive:
    """`atexit` lists no handlers, but `unregister` compares each with its argument."""

    handlers: ClassVar[list[object]] = []

    def __call__(self) -> None: ...

    def __eq__(self, handler: object) -> bool:
        self.handlers.append(handler)
        return False


class ExitHandlers:
    """Those that are registered from now on. Earlier ones belong to the process that forked."""

    def __init__(self) -> None:
        # Freeing a handler can wait for threads that the fork has lost, as OVITO's does.
        atexit.unregister(_KeepAlive())
        atexit._clear()
        self._inherited = multiprocessing.active_children()

    def run(self) -> None:
        threading._shutdown()  # type: ignore[attr-defined]
        atexit._run_exitfuncs()
        finalize = multiprocessing.util._run_finalizers  # type: ignore[attr-defined]
        finalize(0)  # Managers and pools, which would never end by themselves.
        for child in {*multiprocessing.active_children()}.difference(self._inherited):
            if child.daemon:
                child.terminate()
            child.join()
        finalize()
        logging.shutdown()


class OpenFiles:
    """Finds the objects that may hold bytes for a file. Ranks inherit it from their launcher."""

    def __init__(self, *scratch: Path) -> None:
        """Flushes those that are open already. Files in `scratch` do not matter."""
        self._scratch, self._has_locks = tuple(map(str, scratch)), False
        self.has_broken_pipe = False  # Bytes for it were left over.
        self._descriptors: dict[int, str] = {}
        self._of_parent: set[tuple[int, str]] = set()  # In a worker.
        self._listing: list[str] = []
        self._files: list[weakref.ref[Any]] = []
        self._inherited: list[weakref.ref[Any]] = []
        self._fortran: list[ctypes.CDLL] = []
        was_frozen = gc.get_freeze_count()
        gc.unfreeze()  # The program may have opened some while it loaded.
        self._search()
        if was_frozen:
            gc.freeze()
        self._inherited, self._files = self._files, []
        with contextlib.suppress(OSError):
            self.flush()  # Or each rank would write those bytes again.

    @property
    def paths(self) -> dict[int, Path]:
        return {fd: Path(name) for fd, name in self._descriptors.items()}

    def adopt(self) -> None:
        """In a rank, before its `main`."""
        native.lockstep_cpp_watch()
        compressed.add_locks()
        self._has_locks = True
        gc.freeze = self._searching(gc.freeze)
        multiprocessing.util.register_after_fork(self, OpenFiles._become_worker)
        for file in _open_among(self._inherited):
            compressed.share(file)

    def print_instead(self, descriptors: Collection[int]) -> None:
        """In a rank: what it writes to those goes to its standard output, uncompressed."""
        plain = {*descriptors}
        for file in filter(compressed.is_compressed, _open_among(self._inherited)):
            if file.fileno() in descriptors:
                plain.discard(file.fileno())
                file.write = io.FileIO(1, "w", closefd=False).write
        for fd in plain:
            os.dup2(1, fd, inheritable=False)

    def flush(self) -> None:
        """Before a step is saved, which no rank will compute again."""
        self._flush_objects()
        for library in self._fortran:
            library._gfortran_flush_i4(None)
        if native.lockstep_cpp_flush() or _libc.fflush(None):
            raise OSError(error := ctypes.get_errno(), os.strerror(error))

    def _become_worker(self) -> None:
        """In a child of `multiprocessing`, which is killed with its rank.

        It flushes the plain files that it opens itself whenever it asks for its next message.
        """
        self._of_parent |= self._written().items()
        self._descriptors, self._files, self._inherited = {}, [], []
        for module, kind, method in _WAITS:
            owner = getattr(importlib.import_module(f"multiprocessing.{module}"), kind)
            setattr(owner, method, self._flushing(getattr(owner, method)))

    def _flushing(self, wait: Callable[..., Any]) -> Callable[..., Any]:
        @functools.wraps(wait)
        def call(*arguments: Any, **options: Any) -> Any:
            with contextlib.suppress(OSError):  # The file keeps its bytes, and raises again.
                before, self._listing = self._listing, os.listdir("/proc/self/fd")  # noqa: PTH208
                if self._files or before != self._listing:
                    self._flush_objects(only_plain=True)
            return wait(*arguments, **options)

        return call

    def _searching(self, freeze: Callable[[], None]) -> Callable[[], None]:
        """No search finds an object once it is frozen."""
        rank = os.getpid()

        @functools.wraps(freeze)
        def call() -> None:
            if os.getpid() == rank:  # A fork's child may freeze so that nothing is collected.
                self._search()
                self._descriptors = {}  # The next flush searches again, for later wrappers.
            freeze()

        return call

    def _flush_objects(self, only_plain: bool = False) -> None:
        have_closed = not all(_is_open(each()) for each in self._files)
        if have_closed or self._written() != self._descriptors:
            self._search()
        files = [*_open_among(self._inherited + self._files)]
        if only_plain:  # A stream for each message would be larger than the text.
            files = [each for each in files if isinstance(_innermost(each), io.FileIO)]
        # Nobody can append to a compressed archive, and its readers may stop at a stream's end.
        archives = {id(each.fileobj) for each in files if _name_of(type(each)) == _TAR}
        threads = [each for each in threading.enumerate() if each.name != switchboard.THREAD_NAME]
        if len(threads) > 1:  # Another thread may be writing.
            files = [*filter(self._is_safe_beside_threads, files)]
        inherited = {id(each()) for each in self._inherited}
        for file in sorted(files, key=_depth):
            # A thread may just have closed it.
            with _lock_below(file), contextlib.suppress(ValueError), self._noting_broken_pipe():
                if hasattr(file, "flush"):
                    file.flush()
                if id(file) not in archives:
                    compressed.end_stream(file, is_shared=id(file) in inherited)

    def close(self) -> None:
        """Completes the rank's own files. A compressed one gets its end only now."""
        self.flush()
        for file in sorted(_open_among(self._files), key=_depth):
            with contextlib.suppress(BrokenPipeError):
                file.close()

    @contextlib.contextmanager
    def _noting_broken_pipe(self) -> Iterator[None]:
        try:
            yield
        except BrokenPipeError:
            self.has_broken_pipe = True

    def _is_safe_beside_threads(self, file: Any) -> bool:
        inner = _innermost(file)
        is_locked = self._has_locks and compressed.is_compressed(inner)
        return is_locked or isinstance(inner, io.FileIO) or _name_of(type(inner)) == _HDF5

    def _search(self) -> None:
        self._descriptors = self._written()
        paths = mpi_library.loaded(r"libgfortran(?:-[-\w]+)?") if self._descriptors else ()
        self._fortran = [ctypes.CDLL(path, os.RTLD_NOLOAD) for path in paths]
        objects = gc.get_objects() if self._descriptors else []
        objects += _open_among(self._files) if self._descriptors else ()  # They may be frozen.
        kinds = {*filter(_is_file_type, {*map(type, objects)})}
        found = {id(each): each for each in objects if type(each) in kinds}
        inherited = {id(each()) for each in self._inherited}
        self._files = [
            weakref.ref(each)
            for each in found.values()
            if id(each) not in inherited and self._may_write(each)
        ]

    def _may_write(self, file: Any) -> bool:
        with contextlib.suppress(Exception):  # An object of any class may be asked.
            is_stream = isinstance(file, _STREAM)
            return _is_open(file) and (not is_stream or file.fileno() in self._descriptors)
        return False

    def _written(self) -> dict[int, str]:
        """The files and pipes that are open for writing, by their descriptors."""
        found = {}
        for fd in map(int, os.listdir("/proc/self/fd")):  # noqa: PTH208
            with contextlib.suppress(OSError):  # The listing's own is closed by now.
                file = os.fstat(fd)
                is_pipe = stat.S_ISFIFO(file.st_mode)
                lasts = is_pipe or (stat.S_ISREG(file.st_mode) and file.st_nlink)
                if fd > 2 and lasts and fcntl.fcntl(fd, fcntl.F_GETFL) & os.O_ACCMODE:
                    path = os.readlink(f"/proc/self/fd/{fd}")  # noqa: PTH115
                    if is_pipe or not path.startswith(self._scratch):
                        found[fd] = path
        return dict(found.items() - self._of_parent)


def _name_of(kind: type) -> tuple[str, str]:
    return str(getattr(kind, "__module__", "")).partition(".")[0], kind.__name__


def _is_file_type(kind: type) -> bool:
    return issubclass(kind, _STREAM) or _name_of(kind) in (_ZIP, _TAR, _HDF5)


def _is_open(file: Any) -> bool:
    with contextlib.suppress(ValueError):  # A wrapper has been detached.
        return bool(file) and not getattr(file, "closed", False)
    return False


def _open_among(references: list[weakref.ref[Any]]) -> Iterator[Any]:
    return filter(_is_open, (each() for each in references))


def _innermost(file: Any) -> Any:
    for wrapped in ("buffer", "raw"):
        file = getattr(file, wrapped, file)
    return file


def _lock_below(file: Any) -> contextlib.AbstractContextManager[object]:
    """Keeps a thread's text in order. A buffer has its own lock, which must be taken first."""
    is_compressed = compressed.is_compressed(inner := getattr(file, "buffer", file))
    return compressed.lock_of(inner) if is_compressed else contextlib.nullcontext()


def _depth(file: Any) -> int:
    """A wrapper must close before what it wraps."""
    is_buffer = isinstance(file, io.BufferedWriter | io.BufferedRandom)
    if isinstance(file.raw if is_buffer else file, io.FileIO):
        return 3 if is_buffer else 4
    return 1 if is_buffer else 2 * isinstance(file, io.BufferedIOBase | io.RawIOBase)
