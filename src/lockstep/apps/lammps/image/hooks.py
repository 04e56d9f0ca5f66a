"""Relocates LAMMPS once for each process, and puts hooks between it and all outside state."""

import ctypes
import errno
import functools
import importlib.util
import os
import zlib
from ctypes import CFUNCTYPE, POINTER, c_char_p, c_int, c_int64, c_void_p
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from lockstep import ProgramError
from lockstep.apps.lammps import library
from lockstep.apps.lammps.image import descriptors, mkl, outside, ranks, relocated
from lockstep.apps.lammps.image.carried import Carried
from lockstep.apps.lammps.image.files import Files
from lockstep.apps.lammps.image.handles import Handles
from lockstep.apps.lammps.image.libraries import Libraries
from lockstep.apps.lammps.image.mpi import Mpi
from lockstep.apps.lammps.image.outer.host import keep_text
from lockstep.apps.lammps.image.places import ascii_name
from lockstep.apps.lammps.image.relocated import Relocated, address_of, libc
from lockstep.apps.lammps.image.streams import STREAM_BYTES, STREAMS_MAX

# A stored format. Linux puts nothing at 2 TiB, whatever the stack limit and the randomisation.
STREAMS_AT = 0x200_0000_0000
_LIBRARIES_AT, _LIBRARY_SPACING = 0x201_0000_0000, 1 << 32
HEAP_AT = 0x210_0000_0000
_CARRIED_AT = range(0x208_0000_0000, 0x209_0000_0000, 1 << 24)
_STAND_INS_AT = 0x200_FEDC_BA00  # Nothing is there.

_LIBRARIES = (
    "_ZSt9terminatev",  # The C++ library allocates for LAMMPS.
    "lammps_version",
    *(
        "fftw_execute",
        "fftw_init_threads",
        "fftwf_execute",
        "fftwf_init_threads",
    ),  # Plans hold code.
    "_ZN4YAML4LoadERSi",  # ACE exchanges strings with it.
)
"""A function of each library that is relocated, in the order of their addresses."""

_STRING = "NSt7__cxx1112basic_stringIcSt11char_traitsIcESaIcEEE"
_ALLOCATORS = ("malloc", "calloc", "realloc", "free", "aligned_alloc", "posix_memalign", "strdup")
_REPLACED = {
    **{name: name for name in _ALLOCATORS},
    "memalign": "aligned_alloc",
    **{f"scalable_aligned_{name}": f"tbb_{name}" for name in ("malloc", "realloc")},
    "malloc_usable_size": "usable_size",
    "scalable_aligned_free": "free",
    **{name: name for name in ("gzread", "gzwrite", "gzflush", "gzclearerr")},
    "omp_get_max_threads": "max_threads",
    **dict.fromkeys(("omp_set_num_threads", "MPI_Comm_free", "MPI_Finalize"), "nothing"),
    **dict.fromkeys(("exit", "_exit", "_Exit", "quick_exit"), "exit"),
    "MPI_Abort": "abort_all",
    # LAMMPS calls it while other plans still use what it frees, and our heap clears that.
    **dict.fromkeys(("fftw_cleanup_threads", "fftwf_cleanup_threads"), "nothing"),
}
_WRAPPED = {f"GOMP_{name}": name for name in ("parallel", "barrier", "loop_end")}
_MPI_REPLACED = {
    "Op_create": "make_operation",
    "Op_free": "nothing",
    "Type_contiguous": "make_type",
}
_MPI_WRAPPED = {"Allreduce": "allreduce", "Type_commit": "commit", "Type_free": "free_type"}
_METHODS = {
    "6LAMMPS4initEv": "init",
    "7AtomVec4growEi": "grow",
    "3Min5setupEi": "min_setup",
    "3Min3runEi": "min_run",
    "3Min7cleanupEv": "min_cleanup",
    "3Min9fnorm_sqrEv": "force_norm",
    "11FixMinimize14request_vectorEi": "min_vector",
    "6Modify7min_dofEv": "min_freedoms",
    "6Modify9max_alphaEPd": "max_alpha",
    "6Modify15setup_pre_forceEi": "pre_force",
    "6Output4initEv": "output_init",
    "6Finish3endEi": "finish",
    "6Thermo6headerEv": "thermo_header",
    "5Timer4initEv": "clear_timers",
    "5Timer13barrier_startEv": "start_clocks",
    "8platform7cputimeEv": "cpu_time",
    f"12WriteRestart5writeERK{_STRING}": "write_restart",
    f"5Input3oneERK{_STRING}": "command",
    **{
        f"{len(style)}{style.title()}{method}": f"{style}_{name}"
        for style in ("verlet", "respa")
        for method, name in (("5setupEi", "setup"), ("3runEi", "run"), ("7cleanupEv", "cleanup"))
    },
}
_NAMING = {
    "_ZN9LAMMPS_NS6Memory7smallocElPKc": "named",
    f"_ZN6ReaxFF7smallocEPN9LAMMPS_NS5ErrorElRK{_STRING}": "reaxff",
}
_SCRATCH = (c_char_p * 7)(
    *b"list:far_nbrs list:bonds list:hbonds list:three_bodies qeq:H.jlist qeq:H.val".split()
)
"""The arrays that each timestep fills anew, and then NULL. They are most of ReaxFF's memory."""
_REPLACED_IN_RANKS = {"MPI_Wait": "wait", "MPI_Sendrecv": "send_and_receive"}
_WRAPPED_IN_RANKS = {
    "MPI_Waitall": "wait_all",
    "MPI_Waitany": "wait_any",
    "_ZN9LAMMPS_NS9Irregular11create_atomEiPiS1_i": "plan_atoms",
    "_ZN9LAMMPS_NS9Irregular11create_dataEiPii": "plan_data",
    "_ZN9LAMMPS_NS9Irregular19create_data_groupedEiPii": "plan_groups",
}
_CALLED = {
    "_ZN9LAMMPS_NS6Thermo7computeEi": "thermo_compute",
    "_ZN9LAMMPS_NS6FinishC1EPNS_6LAMMPSE": "construct_finish",
    "_ZN9LAMMPS_NS5Timer3cpuENS0_5ttypeE": "cpu_since",
    "_ZN9LAMMPS_NS5Timer7elapsedENS0_5ttypeE": "wall_since",
    "_ZN9LAMMPS_NS5Timer8set_wallENS0_5ttypeEd": "set_wall",
    "lammps_extract_global": "extract_global",
    "lammps_eval": "evaluate",
    "lammps_command": "library_command",
}
_OMP_INIT = "_ZN9LAMMPS_NS6FixOMP4initEv"
_CALLED_OF_OMP = {"_ZN9LAMMPS_NS6FixOMP9pre_forceEi": "omp_clear"}
_CANNOT_CARRY = (
    "LAMMPS calls `{}` here, and a snapshot cannot carry what that does. Run it in plain LAMMPS"
)
_STALE_NUMBER = (
    "LAMMPS calls `{}` with the descriptor {}, which belongs to no file that it has opened with "
    "`fopen`. If Lockstep 0.9.2 or earlier began this run, start it anew"
)
_NUMBER_IS_TAKEN = (
    "a plugin may keep the descriptor {} for its file, but this process has another file there or "
    "may not use it. Raise `ulimit -n`, or keep fewer files open while Lockstep starts"
)
_FILEBUF = (
    "_ZTVSt13basic_filebufIcSt11char_traitsIcEE",
    "_ZNSt13basic_filebufIcSt11char_traitsIcEE4syncEv",
)
_TABLE_HEAD_BYTES, _FILE_AT = 16, 13  # The second is the word of a `filebuf` that has its `FILE *`.
_IMAGE_FLIP = "_ZN9LAMMPS_NS6Domain10image_flipEiii"  # Each fix that flips the box calls it.
_COMPILERS_OF_LEPTON = (
    "_ZN6Lepton18CompiledExpression15generateJitCodeEv",
    "_ZN6Lepton24CompiledVectorExpression15generateJitCodeEv",
)
"""An image holds no code that is made on the way. Without any, Lepton interprets its formulas."""
_CONSTRUCT_STREAMS = "_ZNSt8ios_base4InitC1Ev"


def require_symbols(lammps: ctypes.CDLL) -> None:
    """A method whose name or arguments have changed in another release has another symbol."""
    symbols = [*(f"_ZN9LAMMPS_NS{method}" for method in _METHODS), *_CALLED, _IMAGE_FLIP]
    if lammps.lammps_config_has_package(b"OPENMP"):
        symbols += [_OMP_INIT, *_CALLED_OF_OMP]
    if missing := [each for each in symbols if not hasattr(lammps, each)]:
        raise ProgramError(
            f"this release of LAMMPS has changed or dropped {', '.join(missing)}, which Lockstep "
            f"needs to pause a run. Use LAMMPS 22 Jul 2025: {library.INSTALL}"
        )


class Part(ctypes.Structure):
    """`part` in native.c."""

    _fields_ = (
        ("timestep", c_void_p),
        *((name, c_int64) for name in ("begin", "end")),
        *((name, c_int) for name in ("is_first", "is_last", "prints_thermo", "keeps_direction")),
        *((name, c_int) for name in ("is_unflagged", "was_entered")),
    )


class Ending(ctypes.Structure):
    """`ending` in exits.c."""

    _fields_ = (("has_exited", c_int), ("status", c_int))


class Hooked:
    """Stands in for the `ctypes.CDLL` of LAMMPS."""

    files: Files  # Of the living instance.
    refusal: str | None = None  # Of something that it has called.
    handles: Handles | None = None  # Once this process is a rank of a gang.

    def __init__(self) -> None:
        beside = Path(library.load().__file__).with_name("liblammps.so")  # As its module looks.
        self._original = ctypes.CDLL(str(beside) if beside.is_file() else beside.name)
        spec = importlib.util.find_spec(f"{__package__}.native")
        if spec is None:
            raise ProgramError("Lockstep's compiled modules are out of date: install it again")
        self.native = ctypes.CDLL(spec.origin)
        self.part = Part.in_dll(self.native, "part")
        self.ending = Ending.in_dll(self.native, "ending")
        self.lammps_command = self.native.guarded_command
        relocated.reserve(STREAMS_AT, STREAM_BYTES * STREAMS_MAX)
        descriptors.numbers()
        copies: list[Relocated] = []
        _, lammps_at = relocated.library_of(self._original.lammps_version)
        for number, symbol in enumerate(_LIBRARIES):
            if function := getattr(self._original, symbol, None):
                path, original = relocated.library_of(function)
                if all(each.original != original for each in copies):
                    base = _LIBRARIES_AT + number * _LIBRARY_SPACING
                    copies.append(Relocated(path, original, base))
        self._lammps = next(each for each in copies if each.original == lammps_at)
        self.path = self._lammps.path
        standard = copies[: copies.index(self._lammps)]
        self.saved = copies[len(standard) :]  # The libraries whose variables are in an image.
        self.libraries = Libraries(self, copies, self._lammps)
        self.carried = Carried(copies, self._lammps, _CARRIED_AT)
        self._callbacks = self._make_callbacks()
        for copy in copies:
            copy.link(copies)
            self._redirect(copy)
        self._wrap_methods()
        self.flips: list[tuple[int, int, int]] = []  # Of the box, until somebody takes them.
        self._outer_callbacks = self._make_outer_callbacks()
        for name, callback in self._outer_callbacks.items():
            self._lammps.redirect(name, address_of(callback))
        c_void_p.in_dll(self.native, "real_thread_local").value = address_of(
            getattr(libc, "__tls_get_addr", None)
        )
        self._lammps.hold_thread_locals()
        self._fix_open_mpi_handles()
        self._fix_made_handles()
        self._standard = standard
        self._cpp_callbacks = self.libraries.callbacks_of_cpp()
        for copy in standard:
            for name, callback in self._cpp_callbacks.items():
                copy.redirect(name, address_of(callback))
            copy.construct()
            copy.function(ctypes.CDLL(str(copy.path))[_CONSTRUCT_STREAMS])(ctypes.byref(c_int64()))
        self.initial = {copy: copy.variables().copy() for copy in copies}

    def __getattr__(self, name: str) -> Any:
        function = getattr(self._original, name)
        if name.startswith("lammps_"):
            function = self._lammps.function(function)
        setattr(self, name, function)
        return function

    @property
    def has_mpi(self) -> bool:
        """A serial build has stubs in its place, which are in the image."""
        return "MPI_Op_create" in self._lammps.imports()

    def flush_cpp_streams(self, words: NDArray[np.int64]) -> None:
        """The open file streams among those `words`, each of which begins with its class."""
        for copy in self._standard:
            original = ctypes.CDLL(str(copy.path))
            table, sync = (copy.function(original[name]) for name in _FILEBUF)
            for at in np.flatnonzero(words == address_of(table) + _TABLE_HEAD_BYTES).tolist():
                if 0 <= words[at + _FILE_AT] - STREAMS_AT < STREAM_BYTES * STREAMS_MAX:
                    sync(c_void_p(words.ctypes.data + at * words.itemsize))

    def join(self, members: range) -> None:
        """From now on, this process computes one LAMMPS with those ranks of its gang.

        A second call leaves behind the messages of the LAMMPS that they have computed so far.
        """
        if len(members) == 1:
            return
        self.lammps_mpi_init()
        mpi = Mpi(self._original, self.native)
        world = mpi.communicator_of(members)
        none = self._stand_ins.get("ompi_mpi_comm_null", mpi.no_communicator)
        is_first, self.handles = not self.handles, Handles(mpi, world, none)
        for name in (*self._lammps.imports(), *outside.MPI_OF_LIBRARIES):
            if name.startswith("MPI_") and hasattr(self.native, f"hook_{name}"):
                self._wrap_mpi(name)
        mpi.variable("whole_gang").value = self._stand_ins.get("ompi_mpi_comm_world", mpi.world)
        self._rank_callbacks = self.handles.callbacks() | {
            name: self.refusing(name, 1) for name in outside.OF_MPI
        }
        for name, callback in self._rank_callbacks.items():
            self._lammps.redirect(name, address_of(callback))
        for name, hook in _WRAPPED_IN_RANKS.items() if is_first else ():
            self._wrap(self._lammps, name, hook)
        for name, hook in _REPLACED_IN_RANKS.items():
            self._lammps.redirect(name, address_of(self.native[f"hook_{hook}"]))
        ranks.join(mpi, world)

    def refusing(self, name: str, failure: int) -> Any:
        def refuse() -> int:
            self.refusal = self.refusal or _CANNOT_CARRY.format(name)
            return failure

        return CFUNCTYPE(c_int64)(refuse)

    def _on_descriptor(self, name: str) -> Any:
        """Any other number than a stream's would mean another file once an image is loaded."""

        def call(descriptor: int, *rest: int) -> int:
            stream = self.files.streams.with_descriptor(descriptor)
            if stream and name == "close":
                return self.files.close(stream)
            if stream or descriptor <= 2:
                return int(real(descriptor, *rest))
            if name != "close" and not descriptors.numbers().is_unused(descriptor):
                self.refusal = self.refusal or _STALE_NUMBER.format(name, descriptor)
            ctypes.set_errno(errno.EBADF)
            return -1

        kind = CFUNCTYPE(c_int64, c_int, *[c_int64] * 3, use_errno=True)
        real = kind(address_of(libc[name]))
        return kind(call)

    def require_numbers(self) -> None:
        """LAMMPS itself keeps none, so without a plugin any will do."""
        if self.libraries and (number := self.files.streams.displaced()):
            raise ranks.own_error(_NUMBER_IS_TAKEN.format(number))

    def _redirect(self, copy: Relocated) -> None:
        for name, hook in _REPLACED.items():
            copy.redirect(name, address_of(self.native[f"hook_{hook}"]))
        at_exit = self.native.hook_at_exit if copy in self.saved else self.native.hook_nothing
        copy.redirect("__cxa_atexit", address_of(at_exit))
        for name, hook in _WRAPPED.items():
            self._wrap(copy, name, hook)
        for name, callback in self._callbacks.items():
            copy.redirect(name, address_of(callback))

    def _wrap_methods(self) -> None:
        require_symbols(self._original)
        for method, hook in _METHODS.items():
            if not self._wrap(self._lammps, f"_ZN9LAMMPS_NS{method}", hook):
                raise ProgramError(
                    f"{self.path} cannot be paused within a run: build it without "
                    f"-Bsymbolic and link-time optimisation, or {library.INSTALL}"
                )
        c_void_p.in_dll(self.native, "scratch_names").value = ctypes.addressof(_SCRATCH)
        for symbol, hook in _NAMING.items():
            self._wrap(self._lammps, symbol, hook)
        self._wrap(self._lammps, "fft_3d", "fft")
        has_omp = self._wrap(self._lammps, _OMP_INIT, "omp_init")
        for symbol, name in (_CALLED | (_CALLED_OF_OMP if has_omp else {})).items():
            function = self._lammps.function(self._original[symbol])
            c_void_p.in_dll(self.native, f"real_{name}").value = address_of(function)

    def _fix_open_mpi_handles(self) -> None:
        imports = self._lammps.imports()
        handles = sorted(name for name in imports if name.startswith("ompi_mpi_"))
        handles += [
            each for each in outside.HANDLES_OF_LIBRARIES if handles and each not in handles
        ]
        c_void_p.in_dll(self.native, "first_stand_in").value = _STAND_INS_AT
        real = (c_void_p * 256).in_dll(self.native, "real_handles")
        self._stand_ins = {name: _STAND_INS_AT + number for number, name in enumerate(handles)}
        for number, name in enumerate(handles):
            self._lammps.redirect(name, self._stand_ins[name])
            real[number] = address_of(getattr(libc, name, None) or self._original[name])
        for name in (*imports, *outside.MPI_OF_LIBRARIES) if handles else ():
            if name.startswith("MPI_") and hasattr(self.native, f"real_{name}"):
                self._wrap_mpi(name)

    def _wrap_mpi(self, name: str) -> None:
        c_void_p.in_dll(self.native, f"real_{name}").value = address_of(self._original[name])
        self._lammps.redirect(name, address_of(self.native[f"hook_{name}"]))

    def _fix_made_handles(self) -> None:
        if not self.has_mpi:
            return
        size = self._original.lammps_config_has_mpi_support()
        ctypes.c_size_t.in_dll(self.native, "handle_bytes").value = size
        type_size = address_of(self._original.MPI_Type_size)
        c_void_p.in_dll(self.native, "real_MPI_Type_size").value = type_size
        for name, hook in _MPI_REPLACED.items():
            self._lammps.redirect(f"MPI_{name}", address_of(self.native[f"hook_{hook}"]))
        for name, hook in _MPI_WRAPPED.items():
            self._wrap(self._lammps, f"MPI_{name}", hook)

    def _wrap(self, copy: Relocated, name: str, hook: str) -> bool:
        if real := copy.redirect(name, address_of(self.native[f"hook_{hook}"])):
            c_void_p.in_dll(self.native, f"real_{hook}").value = real
        return bool(real)

    def on_files(self, method: Any, names: int, result: Any = c_void_p) -> Any:
        """A C function of so many strings."""

        def call(*given: bytes) -> int:
            try:
                return int(method(self.files, *map(os.fsdecode, given)))
            except OSError as error:  # LAMMPS reports it.
                ctypes.set_errno(error.errno or 0)
                return -1 if result is c_int else 0

        return CFUNCTYPE(result, *[c_char_p] * names, use_errno=True)(call)

    def _make_outer_callbacks(self) -> dict[str, Any]:
        """For LAMMPS alone: the C++ library and FFTW call some of these for their own ends."""

        def draw() -> int:
            """Any number will do, but a step that runs again must get the same."""
            return zlib.crc32(
                ctypes.string_at(self.part.timestep, 8) if self.part.timestep else b""
            )

        def present_folder(buffer: int | None, size: int) -> int:
            text = os.fsencode(ascii_name(self.files.present_folder())) + b"\0"
            if not buffer:
                return keep_text(self, text)
            ctypes.set_errno(errno.ERANGE)
            return int(ctypes.memmove(buffer, text, len(text))) if len(text) <= size else 0

        def of_string(method: Any) -> Any:
            return CFUNCTYPE(c_int, POINTER(c_char_p))(
                lambda name: method(self.files, os.fsdecode(name[0]))
            )

        flipping = CFUNCTYPE(None, c_void_p, c_int, c_int, c_int)
        flip_images = flipping(address_of(self._lammps.function(self._original[_IMAGE_FLIP])))

        def flip(domain: int, m: int, n: int, p: int) -> None:
            self.flips.append((m, n, p))
            flip_images(domain, m, n, p)

        return {
            _IMAGE_FLIP: flipping(flip),
            **{
                name: self.refusing(name, failure)
                for name, failure in outside.refused(
                    self._lammps.imports() + outside.OPENERS
                ).items()
            },
            **{name: self._on_descriptor(name) for name in outside.OF_DESCRIPTORS},
            **dict.fromkeys(("remove", "unlink"), self.on_files(Files.unlink, 1, c_int)),
            **dict.fromkeys(("gzopen", "gzopen64"), self.on_files(Files.open_gzip, 2)),
            **dict.fromkeys(("readdir", "readdir64"), self.on_files(Files.next_entry, 0)),
            **self.libraries.callbacks(),
            **mkl.callbacks(self._original, self.native),
            "dlclose": self.native.hook_nothing,
            "rename": self.on_files(Files.rename, 2, c_int),
            "access": self.on_files(Files.access, 1, c_int),
            "opendir": self.on_files(Files.open_folder, 1),
            "closedir": self.native.hook_nothing,
            "gzclose": self._callbacks["fclose"],
            f"_ZN9LAMMPS_NS8platform17path_is_directoryERK{_STRING}": of_string(Files.is_folder),
            f"_ZN9LAMMPS_NS8platform16file_is_readableERK{_STRING}": of_string(Files.is_readable),
            "getcwd": CFUNCTYPE(c_void_p, c_void_p, c_int64, use_errno=True)(present_folder),
            **dict.fromkeys(_COMPILERS_OF_LEPTON, self.native.hook_nothing),
            "__tls_get_addr": self.native.hook_thread_local,
            "__cxa_thread_atexit": self.native.hook_nothing,
            "_ZNSt13random_device9_M_getvalEv": CFUNCTYPE(ctypes.c_uint)(draw),
        }

    def _make_callbacks(self) -> dict[str, Any]:
        handle = c_int64 if self._original.lammps_config_has_mpi_support() == 8 else c_int

        def same_communicator(*between: Any) -> Any:
            """With one rank it serves as well as a new one, which another process would lack."""
            kind = CFUNCTYPE(c_int, handle, *between, POINTER(handle))
            return kind(lambda old, *rest: rest[-1].__setitem__(0, old) or 0)

        close = CFUNCTYPE(c_int, c_void_p)(lambda stream: self.files.close(stream))
        truncate = CFUNCTYPE(c_int, c_int, c_int64)(lambda *given: self.files.truncate(*given))
        return {
            **dict.fromkeys(("fopen", "fopen64"), self.on_files(Files.open, 2)),
            **dict.fromkeys(("fclose", "pclose"), close),
            **dict.fromkeys(("ftruncate", "ftruncate64"), truncate),
            "popen": self.on_files(Files.open_pipe, 2),
            "MPI_Comm_dup": same_communicator(),
            "MPI_Comm_create": same_communicator(handle),
            "MPI_Comm_split": same_communicator(c_int, c_int),
        }


hooked = functools.cache(Hooked)
