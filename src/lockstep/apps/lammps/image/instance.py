"""The relocated LAMMPS: starts it, runs it in parts, saves its memory and loads it again."""

import contextlib
import ctypes
import functools
import hashlib
import mmap
import os
import tempfile
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from lockstep import ProgramError
from lockstep.apps.lammps import library
from lockstep.apps.lammps.image import carried, handles, hooks, installed, plugins, ranks, running
from lockstep.apps.lammps.image.files import LAB, Files, ReadLater, SavedFiles
from lockstep.apps.lammps.image.relocated import address_of, words_at

EXITED = "LAMMPS has called `exit`"
"""How the error of a command begins that would have ended the process."""

_PAGE_BYTES = 4096
_BATCH_PAGES = 128  # Their copy stays in the processor's cache.
_SCRATCH_MAX = 16  # As in native.c.
_PRESENT_OR_SWAPPED = np.uint64(62)  # The two highest bits of an entry of /proc/self/pagemap.


class Image(NamedTuple):
    pages: NDArray[np.int64]  # Those of the heap that are not all zero.
    contents: bytes


class _Build(Struct):
    build: str
    libraries: list[installed.Entry] = []


class _Contents(_Build, kw_only=True):
    handle: int
    threads: int
    heap_pages: int
    numbers: bytes  # Of the pages.
    variables: list[tuple[bytes, bytes]]  # For each library: which words changed, and to what.
    files: SavedFiles
    recipes: dict[int, handles.Recipe] = {}
    loaded: plugins.Saved = []
    own: carried.Saved = []


def prepare() -> None:
    """Does now what workers can share. MPI does not start, so it is safe to fork afterwards."""
    build_id()


@functools.cache
def build_id() -> str:
    """An image holds addresses of code, so it fits one build of the libraries."""
    digest = hashlib.sha256()
    for each in hooks.hooked().saved:
        digest.update(each.build_id())
    return digest.hexdigest()[:16]


def has_mpi() -> bool:
    return hooks.hooked().has_mpi


def join(members: range) -> None:
    """From now on, this process computes one LAMMPS with those ranks of its gang."""
    hooks.hooked().join(members)
    # Lone replicas may be hundreds on a core, and cannot spare the memory.
    ctypes.c_int.in_dll(hooks.hooked().native, "has_huge_pages").value = len(members) > 1
    # Otherwise some ranks would load a state while the others replay, and all would wait.
    here = os.uname().nodename
    host, build = ranks.broadcast((here, build_id()))
    if build != build_id():
        raise ProgramError(
            f"{here} has another build of LAMMPS ({build_id()}) than {host} ({build}): "
            "install the same on every node"
        )


def fits(contents: bytes) -> bool:
    """Whether these builds of LAMMPS and its libraries can load the image. All ranks ask."""
    found = msgspec.msgpack.decode(contents, type=_Build)
    return found.build == build_id() and not ranks.anywhere(
        bool(installed.differing(found.libraries))
    )


@contextlib.contextmanager
def session(inputs: Mapping[str, Path], files: type[Files] = Files) -> Iterator["Instance"]:
    """While it lasts, the working directory is an empty folder for whatever LAMMPS writes."""
    hooked, potentials = hooks.hooked(), library.potentials_folder()
    before = os.environ.get("LAMMPS_POTENTIALS")
    with tempfile.TemporaryDirectory(prefix="lockstep-lammps-") as folder, contextlib.chdir(folder):
        os.environ["LAMMPS_POTENTIALS"] = f"{LAB}:{potentials}"
        hooked.files, hooked.refusal = files(hooks.STREAMS_AT, inputs, potentials), None
        with library.starting_mpi():
            hooked.lammps_mpi_init()
        try:
            yield Instance(hooked)
        finally:
            hooked.files.close_all()
            hooked.native.heap_close()
            library.end_threads(hooked)
            del os.environ["LAMMPS_POTENTIALS"]
            if before is not None:
                os.environ["LAMMPS_POTENTIALS"] = before


class Instance:
    """`lammps` is the usual Python interface, from `start` or `load` on."""

    lammps: Any
    needs_scratch = True
    """Whether a copy of its memory must have the arrays that the next timestep fills anew."""
    _threads_max = 0

    def __init__(self, hooked: hooks.Hooked) -> None:
        self._hooked, self.files, self.carried = hooked, hooked.files, hooked.carried
        self._installed = hooked.libraries.installed

    @property
    def timestep(self) -> int:
        return int(self._counter().value)

    @timestep.setter
    def timestep(self, value: int) -> None:
        self._counter().value = value

    def skip_run(self, last: int) -> None:
        """Moves the clock as a run would. Earlier iterations of `minimize` then take no time."""
        time = ctypes.c_double.from_address(self._address(b"atime"))
        time.value += (last - self.timestep) * self.lammps.extract_global("dt")
        self.timestep = ctypes.c_int64.from_address(self._address(b"atimestep")).value = last

    def settle_time(self) -> None:
        """As the end of a run does. The next run forgets the time of timesteps since the last."""
        time = ctypes.c_double.from_address(self._address(b"atime"))
        since = ctypes.c_int64.from_address(self._address(b"atimestep"))
        time.value += (self.timestep - since.value) * self.lammps.extract_global("dt")
        since.value = self.timestep

    def set_count(self, name: str, count: int) -> None:
        """One of LAMMPS's totals, such as `nbonds`."""
        ctypes.c_int64.from_address(self._address(name.encode())).value = count

    @contextlib.contextmanager
    def owning(self, low: NDArray[np.float64], high: NDArray[np.float64]) -> Iterator[None]:
        """Meanwhile a lone rank owns only the part between these shares of the box's edges."""
        suffix = b"_lambda" * self.lammps.extract_setting("triclinic")
        corners = [words_at(self._address(name + suffix), 24) for name in (b"sublo", b"subhi")]
        first, last = (each.view(np.float64) for each in corners)
        start, end = first.copy(), last.copy()
        first[:], last[:] = start + low * (end - start), end - (1 - high) * (end - start)
        try:
            yield
        finally:
            first[:], last[:] = start, end

    @property
    def may_use_threads(self) -> bool:
        """As some of a release before 0.8.0 do. They take turns while LAMMPS sets up."""
        return self._threads_max > 1

    def holds(self, address: int) -> bool:
        """Whether it lies in the image, and so means the same after a `load`."""
        return hooks.HEAP_AT <= address < hooks.HEAP_AT + self._heap().nbytes

    def image_bytes(self) -> int:
        return len(self._pages_needed()) * _PAGE_BYTES

    def has_package(self, name: str) -> bool:
        return bool(self._hooked.lammps_config_has_package(name.encode()))

    def provide(self, prefix: str) -> None:
        """Lets LAMMPS call the library whose names begin so, with its state in the image."""
        self._installed.provide(prefix)

    def load_plugins(self, names: Sequence[str]) -> None:
        """Some of `installed_plugins`, as LAMMPS does at its start."""
        with self.files.streams.unwritten():
            for name in names:
                self.command(f'plugin load "{installed.path_of(name)}"')

    def transform_by(self, function: int) -> None:
        """Lets code in the image do LAMMPS's Fourier transforms."""
        self._hooked.native.set_transform(ctypes.c_void_p(function))

    def begin_step(self) -> None:
        """Makes libraries outside the image forget what a restored one would not know."""
        self._hooked.libraries.begin_step()

    def start(self, arguments: Sequence[str]) -> None:
        self.files.load(SavedFiles({}, {}, publishes_appended=True))
        self._hooked.libraries.plugins.load([], self.files.input)
        self._installed.load([])
        self.carried.load([])
        self._open_heap(0)
        self._reset(1)
        for each in reversed(self._hooked.saved):
            each.construct()
        words = [word.encode() for word in ("lammps", *arguments)]
        world = [ctypes.c_size_t(handles.WORLD)] if self._hooked.handles else []
        open_ = self._hooked.lammps_open if world else self._hooked.lammps_open_no_mpi
        open_.restype = ctypes.c_void_p
        handle = open_(len(words), (ctypes.c_char_p * (len(words) + 1))(*words), *world, None)
        if not handle:
            raise ProgramError(f"LAMMPS did not start with {' '.join(arguments)}")
        self._attach(handle)

    def save(self, read_later: ReadLater = lambda _: ()) -> Image:
        heap, numbers = self._heap(), self._pages_needed()
        pages = heap.take(numbers, axis=0, mode="clip")
        variables = []
        for each in self._hooked.saved:
            changed = np.flatnonzero(each.variables() != self._hooked.initial[each])
            variables.append((changed.tobytes(), each.variables()[changed].tobytes()))
        handle, files = self.lammps.lmp.value, self.files.save(read_later)
        contents = _Contents(
            build_id(),
            self._installed.save(),
            handle=handle,
            threads=self._threads_max,
            heap_pages=len(heap),
            numbers=numbers.tobytes(),
            variables=variables,
            files=files,
            loaded=self._hooked.libraries.plugins.save(),
            own=self.carried.save(),
        )
        if self._hooked.handles:
            contents.recipes = self._hooked.handles.save()
        return Image(pages, msgspec.msgpack.encode(contents))

    def load(self, image: Image) -> None:
        contents = msgspec.msgpack.decode(image.contents, type=_Contents)
        if contents.build != build_id():
            raise ProgramError(
                f"the snapshot is of another build of LAMMPS ({contents.build}) than "
                f"{self._hooked.path} ({build_id()}): install the same on every node"
            )
        numbers = np.frombuffer(contents.numbers, np.int64)
        self._put_back(contents.heap_pages, numbers, image.pages)
        self._reset(contents.threads)
        for each, (changed, values) in zip(self._hooked.saved, contents.variables, strict=True):
            each.variables()[np.frombuffer(changed, np.int64)] = np.frombuffer(values, np.int64)
        self._hooked.libraries.plugins.load(contents.loaded, self.files.input)
        self._installed.load(contents.libraries)
        self.carried.load(contents.own)
        self.files.load(contents.files)
        self._hooked.require_numbers()
        if self._hooked.handles:
            self._hooked.handles.load(contents.recipes)
        self._attach(contents.handle)

    def undoer(self) -> Callable[[], None]:
        """A function that puts the memory back as it is now. No file may be opened meanwhile."""
        heap = self._heap()
        count, numbers = len(heap), self._pages_needed()
        pages, variables = heap[numbers], [each.variables().copy() for each in self._hooked.saved]
        recipes = made.save() if (made := self._hooked.handles) else {}
        loaded, undo_reading = self._hooked.libraries.plugins.save(), self.files.undoer()
        own, libraries = self.carried.save(), self._installed.save()

        def undo() -> None:
            undo_reading()
            self._hooked.libraries.plugins.load(loaded, self.files.input)
            self._installed.load(libraries)
            self.carried.load(own)
            if made:
                made.load(recipes)
            self._put_back(count, numbers, pages)
            self._reset(self._threads_max)
            for each, values in zip(self._hooked.saved, variables, strict=True):
                each.variables()[:] = values

        return undo

    @contextlib.contextmanager
    def as_if_running(self, span: running.Span | None) -> Iterator[None]:
        """For formulas: LAMMPS takes no command meanwhile."""
        with self._amid(span) as update:
            if update:
                update.whichflag = 1
            yield

    @contextlib.contextmanager
    def around_restarts(self, hear: Callable[[bool], None]) -> Iterator[None]:
        """Meanwhile every rank hears False before LAMMPS writes a restart file, and True after."""
        slot = ctypes.c_void_p.in_dll(self._hooked.native, "around_restart")
        slot.value = address_of(callback := ctypes.CFUNCTYPE(None, ctypes.c_bool)(hear))
        try:
            yield
        finally:
            slot.value = None
            del callback

    @contextlib.contextmanager
    def without_outputs(self) -> Iterator[None]:
        """Meanwhile a set-up leaves the script's dumps alone. Its memory must be put back."""
        flag = ctypes.c_int.in_dll(self._hooked.native, "skips_outputs")
        flag.value = True
        try:
            yield
        finally:
            flag.value = False

    def take_flips(self) -> list[tuple[int, int, int]]:
        """The box's flips since the last call, as the arguments of `Domain::image_flip`."""
        flips, self._hooked.flips = self._hooked.flips, []
        return flips

    def expand(self, text: str, amid: running.Span | None = None) -> str:
        """Substitutes variables, as if the run `amid` were still going on."""
        if not any(sign in text for sign in "$'\""):  # LAMMPS also checks the quotes.
            return text
        with self.as_if_running(amid):
            expanded = self.lammps.expand(text) or ""
        self._check_reading()
        return expanded

    def command(self, text: str, amid: running.Span | None = None) -> None:
        is_running = ctypes.c_void_p.in_dll(self._hooked.native, "is_running")
        try:
            with self._amid(amid) as update:
                if update:
                    is_running.value = ctypes.addressof(update) + running.Update.whichflag.offset
                self.lammps.command(text)
        finally:
            is_running.value = None
            if refusal := self._hooked.refusal:
                raise ranks.own_error(refusal)
            self._check_reading()
        self._hooked.require_numbers()
        self.files.share_names()

    def _check_reading(self) -> None:
        if misreading := self.files.misreading():
            raise ranks.own_error(misreading)

    def call_exit_handlers(self) -> None:
        """As the end of LAMMPS's process would. Only `start` or `load` may follow."""
        self._hooked.native.call_exit_handlers()

    def flush_cpp_streams(self) -> None:
        """For a failure, which destroys no style. Their buffers may hold text of saved steps."""
        self._hooked.flush_cpp_streams(self._heap().reshape(-1).view(np.int64))

    def abandon_command(self) -> None:
        """For one that will never return. `start` or `load` must follow."""
        self._hooked.part.timestep = None
        for name in ("is_running", "around_restart"):
            ctypes.c_void_p.in_dll(self._hooked.native, name).value = None
        ranks.blame.clear()
        self._open_heap(0)

    def run_part(
        self,
        command: str,
        span: range,
        timesteps: int,
        prints_thermo: bool,
        is_cg: bool,
        is_unflagged: bool,
    ) -> bool:
        """Does more of a `run` or `minimize` command over `span`. Returns whether it is over."""
        part, now = self._hooked.part, self.timestep
        part.timestep = ctypes.addressof(self._counter())
        part.begin, part.end = now, now + timesteps
        part.is_first, part.is_last = now == span.start, part.end == span.stop
        part.prints_thermo, part.was_entered = prints_thermo, False
        part.keeps_direction, part.is_unflagged = is_cg, is_unflagged
        self.timestep = span.start
        try:
            self.command(command)
        finally:
            part.timestep = None
            if not part.was_entered:  # After a `fix halt`, LAMMPS ignores runs.
                self.timestep = now
        if not part.was_entered and not part.is_first:
            self._hooked.native.clean_up()
        return bool(part.is_last or not part.was_entered)

    def _amid(
        self, span: running.Span | None
    ) -> contextlib.AbstractContextManager[running.Update | None]:
        if span is None:
            return contextlib.nullcontext()
        return running.amid(span, self._address(b"ntimestep"), self._address(b"atimestep"))

    def _counter(self) -> ctypes.c_int64:
        return ctypes.c_int64.from_address(self._address(b"ntimestep"))

    def _address(self, name: bytes) -> int:
        extract = self._hooked.lammps_extract_global
        extract.restype = ctypes.c_void_p
        return int(extract(self.lammps.lmp, name))

    def _heap(self, pages: int = 0) -> NDArray[np.int64]:
        pages = pages or -(-int(words_at(hooks.HEAP_AT, 8)[0]) // _PAGE_BYTES)  # Its first field.
        return words_at(hooks.HEAP_AT, pages * _PAGE_BYTES).reshape(pages, -1)

    def _pages_needed(self) -> NDArray[np.int64]:
        return _pages_in_use(heap := self._heap(), self._is_needed(len(heap)))

    def _is_needed(self, count: int) -> NDArray[np.bool_]:
        is_needed, spans = np.ones(count, bool), np.zeros((_SCRATCH_MAX, 2), np.int64)
        found = 0 if self.needs_scratch else self._hooked.native.scratch_spans(spans.ctypes)
        for start, end in spans[:found]:
            is_needed[-(-start // _PAGE_BYTES) : end // _PAGE_BYTES] = False
        return is_needed

    def _put_back(self, count: int, numbers: NDArray[np.int64], pages: NDArray[np.int64]) -> None:
        """Makes the heap one of `count` pages. It reuses them, for new ones are slow."""
        if not self._threads_max or len(heap := self._heap()) < count:
            self._open_heap(count)
            self._heap(count)[numbers] = pages
            return
        heap[numbers] = pages
        is_stale = self._is_needed(len(heap))
        is_stale[numbers] = False
        heap[_pages_in_use(heap, is_stale)] = 0

    def _open_heap(self, pages: int) -> None:
        at, size = ctypes.c_void_p(hooks.HEAP_AT), ctypes.c_size_t(pages * _PAGE_BYTES)
        if not self._hooked.native.heap_open(at, size):
            raise MemoryError("there is no room for LAMMPS's heap")

    def _reset(self, threads: int) -> None:
        self._threads_max = threads
        self._hooked.native.set_threads(threads, 1)
        for each, variables in self._hooked.initial.items():
            each.variables()[:] = variables

    def _attach(self, handle: int) -> None:
        new_capsule = ctypes.PYFUNCTYPE(ctypes.py_object, *[ctypes.c_void_p] * 3)
        capsule = new_capsule(("PyCapsule_New", ctypes.pythonapi))(handle, None, None)
        self.lammps = _interface()(ptr=capsule)


def gist(message: str) -> str:
    """Of an error of LAMMPS."""
    return " ".join(message.partition("Last input line")[0].split())


def _pages_in_use(heap: NDArray[np.int64], among: NDArray[np.bool_]) -> NDArray[np.int64]:
    """Most of the heap may never have been touched, and reading that would take seconds."""
    scale = mmap.PAGESIZE // _PAGE_BYTES
    is_used, pagemap = among.copy(), Path("/proc/self/pagemap")
    if os.access(pagemap, os.R_OK):  # Some sandboxes have none.
        count, offset = -(-len(heap) // scale), hooks.HEAP_AT // mmap.PAGESIZE * 8
        with pagemap.open("rb") as file:
            entries = np.frombuffer(os.pread(file.fileno(), 8 * count, offset), np.uint64)
        is_used &= (entries >> _PRESENT_OR_SWAPPED).astype(bool).repeat(scale)[: len(heap)]
    numbers = np.flatnonzero(is_used)
    doubtful = numbers[(heap[numbers, 0] | heap[numbers, 1]) == 0]  # Most show it at their start.
    for at in range(0, len(doubtful), _BATCH_PAGES):
        batch = doubtful[at : at + _BATCH_PAGES]
        is_used[batch] = np.bitwise_or.reduce(heap[batch], axis=1)
    return np.flatnonzero(is_used)


@functools.cache
def _interface() -> Any:
    """LAMMPS's Python class, on the relocated library in place of the one that it loads."""
    module, lib = library.load(), property(lambda _: hooks.hooked(), lambda *_: None)

    def last_error(lammps: Any) -> Any:
        error = module.lammps._lammps_exception.fget(lammps)
        if type(error) is not module.MPIAbortException:
            return error
        return Exception(ranks.fail(gist(error.message)))

    def command(lammps: Any, text: str) -> None:
        (ending := hooks.hooked().ending).has_exited = False
        (libraries := hooks.hooked().libraries).last_words = ""
        module.lammps.command(lammps, text)
        if ending.has_exited and libraries.last_words:
            raise Exception(ranks.fail(f"a library has thrown {gist(libraries.last_words)}"))
        if ending.has_exited:  # Ranks that have left at different timesteps are out of step.
            when = f"at timestep {lammps.extract_global('ntimestep')}"
            raise Exception(ranks.fail(f"{EXITED} with status {ending.status} {when}"))

    members = {"lib": lib, "_lammps_exception": property(last_error), "command": command}
    return type("lammps", (module.lammps,), members)
