"""Runs the Python models of `pair_style mliap unified`, through the LAMMPS that is not relocated.

A model's stand-in looks like a Python object that is never freed, and names its file. Each step
loads the model afresh, so whatever it remembers, a step that runs again gives the same.
"""

import ctypes
import functools
import importlib
import os
import pickle
from collections.abc import Callable
from ctypes import PYFUNCTYPE, c_char_p, c_int64, c_void_p, py_object
from types import SimpleNamespace
from typing import Any

from lockstep.apps.lammps.image.outer.host import Host, callback, file_named, keep_text
from lockstep.apps.lammps.image.relocated import Relocated

_CONNECT = "_Z21mliap_unified_connectPcPN9LAMMPS_NS15MLIAPDummyModelEPNS0_20MLIAPDummyDescriptorE"
_SET_ELEMENTS = "_ZN9LAMMPS_NS20MLIAPDummyDescriptor12set_elementsEPPci"
_COMPUTING = [
    f"_Z{len(name)}{name}P7_objectPN9LAMMPS_NS9MLIAPDataE"
    for name in (f"compute_{each}_python" for each in ("descriptors", "forces", "gradients"))
]
_HEAD = (1 << 30).to_bytes(16, "little")  # The count of references, and no type.
_OBJECT_BYTES = 4096  # More than LAMMPS's model or descriptor takes.


class Unified:
    def __init__(self, host: Host, original: ctypes.CDLL, lammps: Relocated) -> None:
        self._host, self._original, self._lammps = host, original, lammps
        self._models: dict[str, tuple[Any, ...]] = {}  # LAMMPS's wrapper, and what that points to.

    def callbacks(self) -> dict[str, Any]:
        if not hasattr(self._original, _CONNECT):
            return {}
        host = self._host
        return {
            _CONNECT: callback(host, self._connect, 3),
            **{e: callback(host, functools.partial(self._compute, e), 2) for e in _COMPUTING},
            "_ZN9LAMMPS_NS6Python4initEv": host.native.hook_nothing,
            "PyImport_ImportModule": callback(host, lambda: 1, 0),
            "PyErr_Occurred": callback(host, lambda: host.refusal is not None, 0),
        }

    def begin_step(self) -> None:
        self._models.clear()

    def _connect(self, given: int, model: int, descriptor: int) -> int:
        name = self._host.files.full_name(os.fsdecode(ctypes.string_at(given)))
        self._models.pop(name, None)
        elements = [each.encode() for each in self._load(name, model, descriptor).element_types]
        # The original has put them outside the image.
        set_elements: Callable[..., int] = self._lammps.function(self._original[_SET_ELEMENTS])
        set_elements(c_void_p(descriptor), (c_char_p * len(elements))(*elements), len(elements))
        return keep_text(self._host, _HEAD + os.fsencode(name))

    def _compute(self, function: str, stand_in: int, data: int) -> None:
        if (name := os.fsdecode(ctypes.string_at(stand_in + len(_HEAD)))) not in self._models:
            unused = ctypes.create_string_buffer(_OBJECT_BYTES)
            self._load(name, *[ctypes.addressof(unused)] * 2)
            self._models[name] += (unused,)
        compute = PYFUNCTYPE(None, py_object, c_void_p)((function, self._original))
        compute(self._models[name][0], data)

    def _load(self, name: str, model: int, descriptor: int) -> Any:
        path = file_named(self._host, name)
        if name.endswith((".pt", ".pth")):
            (torch := importlib.import_module("torch")).set_num_threads(1)
            found = torch.load(path, weights_only=False)
        else:
            found = pickle.loads(path.read_bytes())
        _coupling(self._original).load_from_python(found)
        connect = PYFUNCTYPE(py_object, c_char_p, c_int64, c_int64)((_CONNECT, self._original))
        self._models[name] = (connect(b"EXISTS", model, descriptor),)
        return found


@functools.cache
def _coupling(original: ctypes.CDLL) -> Any:
    importlib.import_module("lammps.mliap").activate_mliappy(SimpleNamespace(lib=original))
    return importlib.import_module("mliap_unified_couple")
