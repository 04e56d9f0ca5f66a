"""Gives LAMMPS the plugins and libraries that a script calls, each in a way that an image can hold.

A script's own plugin          plugins     travels with the run, and is relocated
PLUMED, KIM, installed plugins installed   is relocated
DeePMD, Python, NetCDF, HDF5   outer/      stays outside, behind stand-ins
"""

import ctypes
import os
from collections.abc import Callable, Sequence
from ctypes import CFUNCTYPE, c_char_p, c_int, c_int64, c_void_p
from pathlib import Path
from typing import Any, Protocol

from lockstep.apps.lammps.image import installed, outside, plugins, ranks, relocated
from lockstep.apps.lammps.image.files import PLUMED_KERNEL, Files
from lockstep.apps.lammps.image.outer import deepmd, hdf5, netcdf, unified
from lockstep.apps.lammps.image.outer.host import Host, callback
from lockstep.apps.lammps.image.relocated import Relocated, address_of, libc
from lockstep.apps.lammps.image.streams import STREAM_BYTES

# A stored format, with those of hooks.py.
_NOWHERE_AT = 0x200_0800_0000  # The stream that installed libraries take for `stdout`.
_INSTALLED_AT = range(0x200_1000_0000, 0x200_F000_0000)
_PLUGINS_AT = range(0x209_0000_0000, 0x210_0000_0000, 1 << 32)

_OF_PLUMED = {"PLUMED_USE_ASMJIT": "no", "PLUMED_ASYNC_SHARE": "no", "PLUMED_NUM_THREADS": "1"}
"""An image holds no code that is made on the way, and no message that is still being sent."""
_FORTRAN_NAME_AT = 56  # In the argument of gfortran's `open`: its length, and then its address.


class Hooks(Host, Protocol):
    def refusing(self, name: str, failure: int) -> Any: ...
    def on_files(self, method: Any, names: int, result: Any = c_void_p) -> Any: ...


class Libraries:
    last_words = ""

    def __init__(self, hooks: Hooks, copies: Sequence[Relocated], lammps: Relocated) -> None:
        self._hooks, self._lammps, original = hooks, lammps, ctypes.CDLL(str(lammps.path))
        self.plugins = plugins.Plugins(copies, lammps, _PLUGINS_AT, self._lead_outside)
        self.installed = installed.Installed(copies, lammps, _INSTALLED_AT, self._adapt)
        self._deepmd, self._unified = deepmd.DeePmd(hooks), unified.Unified(hooks, original, lammps)
        self._netcdf, self._refusals = netcdf.NetCdf(hooks, original), dict[str, Any]()
        self._hdf5 = hdf5.Hdf5(hooks, original)
        self._error = ctypes.create_string_buffer(1024)
        relocated.reserve(_NOWHERE_AT, STREAM_BYTES)
        ctypes.memmove(_NOWHERE_AT, libc.fopen(os.fsencode(os.devnull), b"we"), STREAM_BYTES)
        self._nowhere = c_void_p(_NOWHERE_AT)
        self._of_installed = self._callbacks_of_installed()
        self._of_plumed = self._callbacks_of_plumed()

    def __bool__(self) -> bool:
        return bool(self.plugins or self.installed)

    def begin_step(self) -> None:
        self._deepmd.begin_step()
        self._unified.begin_step()

    def callbacks(self) -> dict[str, Any]:
        """For LAMMPS."""
        return {
            "dlopen": callback(self._hooks, self._open, 1),
            "dlsym": CFUNCTYPE(c_void_p, c_void_p, c_char_p)(self._symbol),
            "setenv": CFUNCTYPE(c_int, c_char_p, c_char_p)(self._set_variable),
            **self._unified.callbacks(),
            **self._hdf5.callbacks(),
            **self._netcdf.callbacks(self._lammps.imports()),
        }

    def callbacks_of_cpp(self) -> dict[str, Any]:
        """For the C++ library, which writes only to say why it aborts: LAMMPS lets PLUMED throw."""

        def note(text: bytes, stream: int) -> int:
            if not self.installed:
                return int(libc.fputs(text, c_void_p(stream)))
            self.last_words += text.decode(errors="replace")
            c_int.in_dll(self._hooks.native, "has_last_words").value = True
            return 0

        return {
            "fputs": CFUNCTYPE(c_int, c_char_p, c_void_p)(note),
            "abort": self._hooks.native.hook_abort,
        }

    def _open(self, address: int) -> int:
        files, given = self._hooks.files, os.fsdecode(ctypes.string_at(address))
        if given == os.environ.get(PLUMED_KERNEL, "libplumedKernel.so"):
            os.environ.update(_OF_PLUMED)
            return self.installed.open(Path(given))
        name = files.full_name(given)
        is_bare = not Path(given).is_absolute() and not files.to_read(name)
        if (is_bare or Path(given).is_absolute()) and (path := installed.find_plugin(given)):
            return self.installed.open(path)
        if isinstance(found := self.plugins.open(name, files.input(name)), int):
            return found
        return int(self._refusing(found)())

    def _symbol(self, handle: int, name: bytes) -> int:
        return self.plugins.symbol(handle, name) or self.installed.symbol(handle, name)

    def _set_variable(self, name: bytes, value: bytes) -> int:
        if os.fsdecode(name) != PLUMED_KERNEL:
            return int(self._refusing("setenv", -1)())
        os.environb[name] = value
        return 0

    def _refusing(self, name: str, failure: int = 0) -> Any:
        if name not in self._refusals:
            self._refusals[name] = self._hooks.refusing(name, failure)
        return self._refusals[name]

    def _lead_outside(self, copy: Relocated) -> None:
        for name in (each for each in copy.imports() if each.startswith(deepmd.PREFIX)):
            if name not in copy.redirected:
                copy.redirect(name, self._deepmd.address_of(name, copy.path))

    def _adapt(self, copy: Relocated, foreign: list[str]) -> None:
        """Unlike a script's plugin, an installed library is refused only for what it does call."""
        own = {name: address_of(each) for name, each in self._of_installed.items()}
        if "plumed" in copy.path.name:
            own |= {name: address_of(each) for name, each in self._of_plumed.items()}
        own |= dict.fromkeys(("stdout", "stderr"), ctypes.addressof(self._nowhere))
        plugins.redirect_as(self._lammps, copy, own)
        self._lead_outside(copy)
        for name, failure in (dict.fromkeys(foreign, 0) | outside.refused(copy.imports())).items():
            if name not in copy.redirected and not name.startswith(outside.CARRIED):
                copy.redirect(name, address_of(self._refusing(name, failure)))

    def _callbacks_of_installed(self) -> dict[str, Any]:
        """They find their own parts, such as KIM's models, in the machine's folders."""
        hooks, of_name = self._hooks, CFUNCTYPE(c_void_p, c_char_p)

        def real(name: str) -> Callable[..., Any]:
            return CFUNCTYPE(c_int64, c_int64, c_int64)((name, libc))

        def open_folder(name: int) -> int:
            """KIM lists a temporary folder only to empty it, which `Files.unlink` does."""
            if hooks.files.is_temporary(os.fsdecode(ctypes.string_at(name))):
                return _NOWHERE_AT
            return int(real("opendir")(name, 0))

        def of_folder(name: str) -> Any:
            return callback(hooks, lambda at: at != _NOWHERE_AT and real(name)(at, 0), 1)

        return {
            "dlopen": of_name(self._open_installed),
            "dlerror": CFUNCTYPE(c_void_p)(lambda: ctypes.addressof(self._error)),
            "dladdr": callback(
                hooks, lambda at, info: real("dladdr")(self.installed.original_address(at), info), 2
            ),
            "mkdtemp": callback(hooks, self._make_temporary, 1),
            "opendir": callback(hooks, open_folder, 1),
            **{name: of_folder(name) for name in ("readdir", "readdir64", "closedir")},
            "_gfortran_st_open": callback(hooks, self._open_for_fortran, 1),
        }

    def _callbacks_of_plumed(self) -> dict[str, Any]:
        """Every rank opens some of its files, and writes the same. Here only the first one does."""

        def opener(method: Callable[[Files, str, str], int]) -> Any:
            def open_(files: Files, name: str, mode: str) -> int:
                if not mode.startswith("r") and ranks.number():
                    return files.open(os.devnull, "w")
                if mode.startswith("a"):  # So that it travels.
                    files.find(name)
                return method(files, name, mode)

            return self._hooks.on_files(open_, 2)

        def rename(files: Files, old: str, new: str) -> int:
            return 0 if ranks.number() else files.rename(old, new)

        return {
            **dict.fromkeys(("fopen", "fopen64"), opener(Files.open)),
            **dict.fromkeys(("gzopen", "gzopen64"), opener(Files.open_gzip)),
            "rename": self._hooks.on_files(rename, 2, c_int),
        }

    def _open_installed(self, name: bytes | None) -> int:
        try:
            return self.installed.open(Path(os.fsdecode(name))) if name else 0
        except OSError as error:
            self._error.value = os.fsencode(str(error))[: len(self._error) - 1]
            return 0

    def _make_temporary(self, template: int) -> int:
        name = os.fsencode(
            self._hooks.files.make_temporary(os.fsdecode(ctypes.string_at(template)))
        )
        return int(ctypes.memmove(template, name, len(name)))

    def _open_for_fortran(self, request: int) -> None:
        """Its library opens files by itself, and KIM's drivers only to read a model."""
        length, address = (c_int64.from_address(request + _FORTRAN_NAME_AT + at) for at in (0, 8))
        given = os.fsdecode(ctypes.string_at(address.value, length.value)).rstrip()
        found = self._hooks.files.contents(self._hooks.files.full_name(given))
        path = ctypes.create_string_buffer(os.fsencode(found or given))
        length.value, address.value = len(path.value), ctypes.addressof(path)
        ctypes.CDLL("libgfortran.so.5")["_gfortran_st_open"](c_void_p(request))
