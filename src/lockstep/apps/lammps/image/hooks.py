"""Relocates LAMMPS once for each process, and puts hooks between it and all outside state."""

import ctypes
import functools
import importlib.util
import os
from ctypes import CFUNCTYPE, POINTER, c_char_p, c_int, c_int64, c_void_p
from pathlib import Path
from typing import Any

from lockstep import ProgramError
from lockstep.apps.lammps import library
from lockstep.apps.lammps.image import relocated
from lockstep.apps.lammps.image.files import STREAM_BYTES, STREAMS_MAX, Files
from lockstep.apps.lammps.image.relocated import Relocated, address_of

# A stored format. Linux puts nothing at 2 TiB, whatever the stack limit and the randomisation.
STREAMS_AT = 0x200_0000_0000
_LIBRARIES_AT, _LIBRARY_SPACING = 0x201_0000_0000, 1 << 32
HEAP_AT = 0x210_0000_0000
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

_ALLOCATORS = ("malloc", "calloc", "realloc", "free", "aligned_alloc", "posix_memalign", "strdup")
_REPLACED = {
    **{name: name for name in _ALLOCATORS},
    "memalign": "aligned_alloc",
    "omp_get_max_threads": "max_threads",
    **dict.fromkeys(("omp_set_num_threads", "__cxa_atexit", "MPI_Comm_free"), "nothing"),
}
_WRAPPED = {f"GOMP_{name}": name for name in ("parallel", "barrier", "loop_end")}
_METHODS = {
    "6LAMMPS4initEv": "init",
    "7AtomVec4growEi": "grow",
    "3Min3runEi": "minimise",
    "6Finish3endEi": "finish",
    "6Thermo6headerEv": "thermo_header",
    **{
        f"{len(style)}{style.title()}{method}": f"{style}_{name}"
        for style in ("verlet", "respa")
        for method, name in (("5setupEi", "setup"), ("3runEi", "run"), ("7cleanupEv", "cleanup"))
    },
}
_CALLED = {
    "_ZN9LAMMPS_NS6Thermo7computeEi": "thermo_compute",
    "_ZN9LAMMPS_NS6FinishC1EPNS_6LAMMPSE": "construct_finish",
    "lammps_extract_global": "extract_global",
}
_CONSTRUCT_STREAMS = "_ZNSt8ios_base4InitC1Ev"


class Part(ctypes.Structure):
    """`part` in native.c."""

    _fields_ = (
        ("timestep", c_void_p),
        *((name, c_int64) for name in ("begin", "end")),
        *((name, c_int) for name in ("is_first", "is_last", "prints_thermo", "was_entered")),
    )


class Hooked:
    """Stands in for the `ctypes.CDLL` of LAMMPS."""

    files: Files  # Of the living instance.

    def __init__(self) -> None:
        beside = Path(library.load().__file__).with_name("liblammps.so")  # As its module looks.
        self._original = ctypes.CDLL(str(beside) if beside.is_file() else beside.name)
        spec = importlib.util.find_spec(f"{__package__}.native")
        if spec is None:
            raise ProgramError("Lockstep's compiled modules are out of date: install it again")
        self.native = ctypes.CDLL(spec.origin)
        self.part = Part.in_dll(self.native, "part")
        relocated.reserve(STREAMS_AT, STREAM_BYTES * STREAMS_MAX)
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
        self._callbacks = self._make_callbacks()
        for copy in copies:
            copy.link(copies)
            self._redirect(copy)
        self._wrap_methods()
        self._fix_open_mpi_handles()
        for copy in standard:
            copy.construct()
            copy.function(ctypes.CDLL(str(copy.path))[_CONSTRUCT_STREAMS])(ctypes.byref(c_int64()))
        self.initial = {copy: copy.variables().copy() for copy in copies}

    def __getattr__(self, name: str) -> Any:
        function = getattr(self._original, name)
        if name.startswith("lammps_"):
            function = self._lammps.function(function)
        setattr(self, name, function)
        return function

    def _redirect(self, copy: Relocated) -> None:
        for name, hook in _REPLACED.items():
            copy.redirect(name, address_of(self.native[f"hook_{hook}"]))
        for name, hook in _WRAPPED.items():
            self._wrap(copy, name, hook)
        for name, callback in self._callbacks.items():
            copy.redirect(name, address_of(callback))

    def _wrap_methods(self) -> None:
        for method, hook in _METHODS.items():
            if not self._wrap(self._lammps, f"_ZN9LAMMPS_NS{method}", hook):
                raise ProgramError(
                    f"{self.path} cannot be paused within a run: build it without "
                    '-Bsymbolic and link-time optimisation, or pip install "lammps[mpi]>=2025.7.22"'
                )
        for symbol, name in _CALLED.items():
            function = self._lammps.function(self._original[symbol])
            c_void_p.in_dll(self.native, f"real_{name}").value = address_of(function)

    def _fix_open_mpi_handles(self) -> None:
        imports = self._lammps.imports()
        handles = sorted(name for name in imports if name.startswith("ompi_mpi_"))
        c_void_p.in_dll(self.native, "first_stand_in").value = _STAND_INS_AT
        real = (c_void_p * 256).in_dll(self.native, "real_handles")
        for number, name in enumerate(handles):
            real[number] = self._lammps.redirect(name, _STAND_INS_AT + number)
        for name in imports if handles else ():
            if name.startswith("MPI_") and hasattr(self.native, f"real_{name}"):
                self._wrap(self._lammps, name, name)

    def _wrap(self, copy: Relocated, name: str, hook: str) -> bool:
        if real := copy.redirect(name, address_of(self.native[f"hook_{hook}"])):
            c_void_p.in_dll(self.native, f"real_{hook}").value = real
        return bool(real)

    def _make_callbacks(self) -> dict[str, Any]:
        def opener(method: Any) -> Any:
            def call(name: bytes, mode: bytes) -> int:
                try:
                    return int(method(self.files, os.fsdecode(name), mode.decode()))
                except OSError as error:  # LAMMPS reports it.
                    ctypes.set_errno(error.errno or 0)
                    return 0

            return CFUNCTYPE(c_void_p, c_char_p, c_char_p, use_errno=True)(call)

        handle = c_int64 if self._original.lammps_config_has_mpi_support() == 8 else c_int

        def same_communicator(*between: Any) -> Any:
            """With one rank it serves as well as a new one, which another process would lack."""
            kind = CFUNCTYPE(c_int, handle, *between, POINTER(handle))
            return kind(lambda old, *rest: rest[-1].__setitem__(0, old) or 0)

        close = CFUNCTYPE(c_int, c_void_p)(lambda stream: self.files.close(stream))
        truncate = CFUNCTYPE(c_int, c_int, c_int64)(lambda *given: self.files.truncate(*given))
        return {
            **dict.fromkeys(("fopen", "fopen64"), opener(Files.open)),
            **dict.fromkeys(("fclose", "pclose"), close),
            **dict.fromkeys(("ftruncate", "ftruncate64"), truncate),
            "popen": opener(Files.open_pipe),
            "MPI_Comm_dup": same_communicator(),
            "MPI_Comm_create": same_communicator(handle),
            "MPI_Comm_split": same_communicator(c_int, c_int),
        }


hooked = functools.cache(Hooked)
