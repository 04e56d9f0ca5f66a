"""Gives `dump h5md` stand-ins for HDF5's files, groups, datasets and basic types.

A stand-in names a file and a path within it. The library closes all at the end of each step, and
opens them again for the next frame. Each frame is one chunk, which a snapshot need not keep.
"""

import ctypes
import functools
import math
import os
import posixpath
import re
from ctypes import CFUNCTYPE, byref, c_int64, c_uint, c_uint64
from typing import Any

from lockstep.apps.lammps.image.outer.host import Host, callback, keep_text

_TAG = 0x7F << 56  # HDF5 has an id's kind there. The rest is an address, or a constant's number.
_CONSTANTS = (
    "H5T_NATIVE_DOUBLE_g",
    "H5T_NATIVE_INT_g",
    "H5T_C_S1_g",
    "H5P_CLS_DATASET_CREATE_ID_g",
)
_FLAGS = ("H5_libinit_g", "H5_libterm_g")
_OPENING = {"H5Gcreate2": 5, "H5Gopen2": 3, "H5Oopen": 3, "H5Dcreate2": 7}
_CLOSING = dict.fromkeys(("H5Fclose", "H5Gclose", "H5Oclose", "H5Dclose"), 1)
_OTHERS = {
    **dict.fromkeys(("H5Aclose", "H5Pclose", "H5Sclose", "H5Tclose", "H5Dget_space"), 1),
    **dict.fromkeys(("H5Pcreate", "H5Screate", "H5Tcopy", "H5Sget_simple_extent_ndims"), 1),
    **dict.fromkeys(("H5Dset_extent", "H5Tset_size"), 2),
    **dict.fromkeys(
        ("H5Awrite", "H5Pset_chunk", "H5Screate_simple", "H5Sget_simple_extent_dims"), 3
    ),
    **dict.fromkeys(("H5Acreate2", "H5Dwrite", "H5Lcreate_hard", "H5Sselect_hyperslab"), 6),
    "H5open": 0,
    "H5Fcreate": 4,
}
"""Each function with the number of its arguments."""
_GIVES_AN_ID = re.compile(r"[A-Z](open2?|create(2|_simple)?|copy|get_space)$")
_READ_AND_WRITE, _TRUNCATE, _RANK_MAX = 1, 2, 8
_FRAME_BYTES = range(256, 1 << 32)  # Smaller ones stay with the index, and no chunk can be larger.


class Hdf5:
    def __init__(self, host: Host, library: ctypes.CDLL) -> None:
        self._host, self._library = host, library
        self._open: dict[str, dict[str, int]] = {}  # By their files and paths. "" is the file.
        self._constants = [c_int64(_TAG + at) for at in range(len(_CONSTANTS))]

    def callbacks(self) -> dict[str, Any]:
        if not hasattr(self._library, "H5Dget_chunk_info_by_coord"):
            return {}
        functions = {
            name: callback(self._host, functools.partial(self._call, name), count, failure=-1)
            for name, count in (_OPENING | _CLOSING | _OTHERS).items()
        }
        variables = dict(zip(_CONSTANTS, map(ctypes.pointer, self._constants), strict=True))
        flags = {name: getattr(self._library, name, None) for name in _FLAGS}
        return functions | variables | flags

    def _real(self, name: str, *given: Any) -> int:
        words = (c_int64(each) if isinstance(each, int) else each for each in given)
        is_id = bool(_GIVES_AN_ID.search(name))
        return int(CFUNCTYPE(c_int64 if is_id else ctypes.c_int)((name, self._library))(*words))

    def _call(self, name: str, *given: int) -> int:
        if name == "H5Fcreate":
            return self._create(self._host.files.full_name(os.fsdecode(ctypes.string_at(given[0]))))
        if name in _CLOSING:
            return 0
        words = [self._id_of(each) if each >> 56 == _TAG >> 56 else each for each in given]
        if name == "H5Dcreate2" and words[5] and (shape := self._shape(words[3]))[1:]:
            self._chunk_by_frames(words[5], shape)
        if (result := self._real(name, *words)) < 0:
            raise OSError(f"HDF5's {name} has failed")
        if name == "H5Dwrite":
            self._note_frame(_place_of(given[0])[0], words[0])
        if name not in _OPENING:
            return result
        file, parent = _place_of(given[0])
        path = posixpath.join(parent or "/", os.fsdecode(ctypes.string_at(given[1])))
        if self._open[file].setdefault(path, result) != result:
            self._real("H5Oclose", result)
        return self._stand_in(file, path)

    def _stand_in(self, file: str, path: str) -> int:
        return _TAG + keep_text(self._host, os.fsencode(f"{file}\n{path}"))

    def _create(self, file: str) -> int:
        self._host.files.begin_patched(file)
        self._attach(file, "H5Fcreate", _TRUNCATE, 0, 0)
        return self._stand_in(file, "")

    def _attach(self, file: str, opener: str, *options: int) -> None:
        path = self._host.files.lend_patched(file, lambda: self._close(file))
        if (found := self._real(opener, os.fsencode(path), *options)) < 0:
            raise OSError(f"HDF5 cannot open {file}")
        self._open[file] = {"": found}

    def _close(self, file: str) -> bool:
        ids = self._open.pop(file, {}).items()
        return (
            min([self._real("H5Oclose" if e else "H5Fclose", its) for e, its in ids], default=0)
            >= 0
        )

    def _id_of(self, stand_in: int) -> int:
        if stand_in - _TAG < len(_CONSTANTS):
            self._real("H5open")
            return c_int64.in_dll(self._library, _CONSTANTS[stand_in - _TAG]).value
        file, path = _place_of(stand_in)
        if file not in self._open:
            self._attach(file, "H5Fopen", _READ_AND_WRITE, 0)
        if path not in (ids := self._open[file]):
            ids[path] = self._real("H5Oopen", ids[""], os.fsencode(path), 0)
        return ids[path]

    def _shape(self, space: int) -> list[int]:
        lengths = (c_uint64 * _RANK_MAX)()
        return [*lengths[: self._real("H5Sget_simple_extent_dims", space, lengths, 0)]]

    def _chunk_by_frames(self, settings: int, shape: list[int]) -> None:
        if 0 < 8 * math.prod(shape[1:]) < _FRAME_BYTES.stop:
            self._real("H5Pset_chunk", settings, len(shape), (c_uint64 * len(shape))(1, *shape[1:]))

    def _note_frame(self, file: str, dataset: int) -> None:
        shape = self._shape(space := self._real("H5Dget_space", dataset))
        self._real("H5Sget_simple_extent_dims", space, 0, most := (c_uint64 * _RANK_MAX)())
        self._real("H5Sclose", space)
        if most[0] > shape[0] and shape[1:]:  # It is a series.
            corner, at, size = (c_uint64 * _RANK_MAX)(shape[0] - 1), c_uint64(), c_uint64()
            places = byref(c_uint()), byref(at), byref(size)
            self._real("H5Dget_chunk_info_by_coord", dataset, corner, *places)
            if size.value in _FRAME_BYTES:
                self._host.files.patched(file).add_frame(at.value, at.value + size.value)


def _place_of(stand_in: int) -> tuple[str, str]:
    file, _, path = os.fsdecode(ctypes.string_at(stand_in - _TAG)).rpartition("\n")
    return file, path
