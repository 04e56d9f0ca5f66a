"""Stands between DeePMD's plugin, which is in the image, and its C library, which is not.

A model's stand-in points to its recipe. Each call takes LAMMPS's neighbours afresh, so the library
keeps nothing between two calls.
"""

import contextlib
import ctypes
import functools
import importlib.util
import os
import re
from ctypes import CFUNCTYPE, c_char_p, c_double, c_int, c_int64, c_size_t, c_void_p
from pathlib import Path
from typing import Any

from msgspec import Struct, json

from lockstep.apps.lammps.image.outer.host import Host, allocate, callback, file_named, keep_text
from lockstep.apps.lammps.image.relocated import address_of

PREFIX = "DP_"
_WORDS = 24  # More than any of its functions takes. None is a float.
_MODELS_MAX = 8
_OF_A_MODEL = re.compile(r"DP_(Deep|Dipole)\w+")
_WITH_AGE = re.compile(r"DP_Deep(Pot|Spin)\w*ComputeNList\w*")
_MAKING = re.compile(r"DP_New((?:Deep|Dipole)\w+?)(WithParam\d?)?")
_WORLD_AT = 11  # Among the arguments of `DP_NewNlist_comm`.
_ENVIRONMENT = {
    "DP_INTRA_OP_PARALLELISM_THREADS": "1",
    "DP_INTER_OP_PARALLELISM_THREADS": "1",
    "OMP_NUM_THREADS": "1",
}
_TENSORFLOW = ("tensorflow", ("libtensorflow_framework.so.2", "libtensorflow_cc.so.2"))
_TORCH = ("torch", ("lib/libtorch.so",))
_FRAMEWORKS = {".pb": _TENSORFLOW, ".pth": _TORCH, ".pt2": _TORCH, ".pte": _TORCH}


class _Recipe(Struct):
    """A stored format."""

    kind: str  # Such as `DeepPot`.
    files: list[str]
    scope: str = ""
    settings: dict[str, list[float] | int] = {}  # By the functions that have set them.


class DeePmd:
    def __init__(self, host: Host) -> None:
        self._host, self._library = host, ctypes.CDLL(None)
        self._models: dict[bytes, tuple[int, _Recipe]] = {}  # The oldest first.
        self._callbacks: dict[str, Any] = {}
        self._lists, self._world = set[int](), c_size_t()

    def address_of(self, name: str, plugin: Path) -> int:
        self._library = ctypes.CDLL(str(plugin))
        if name not in self._callbacks:
            act, result = functools.partial(self._call, name), _result_of(name)
            self._callbacks[name] = callback(self._host, act, _WORDS, result)
        return address_of(self._callbacks[name])

    def begin_step(self) -> None:
        """PyTorch optimises a model over its first calls, which may change the digits."""
        for key, (_, recipe) in [*self._models.items()]:
            if not recipe.files[0].endswith(".pb"):
                self._drop(key)

    def _real(self, name: str, *given: Any) -> Any:
        words = (c_int64(each) if isinstance(each, int) else each for each in given)
        return CFUNCTYPE(_result_of(name))((name, self._library))(*words)

    def _call(self, name: str, *given: int) -> Any:
        if made := _MAKING.fullmatch(name):
            return self._stand_in(made[1], given, has_options=bool(made[2]))
        if _OF_A_MODEL.fullmatch(name):
            return self._use(name, *given)
        if name.startswith(("DP_DeleteDeep", "DP_DeleteDipole", "DP_PrintSummary")):
            return None  # An earlier image may yet be loaded, and need the model.
        if name.startswith("DP_ReadFileToChar"):  # Each rank reads its models itself.
            return self._real(name, os.fsencode(os.devnull), *given[1:])
        words = [*given]
        if name == "DP_NewNlist_comm" and given[_WORLD_AT]:
            real = CFUNCTYPE(c_size_t, c_size_t)(("real_handle", self._host.native))
            self._world.value = real(c_size_t.from_address(given[_WORLD_AT]).value)
            words[_WORLD_AT] = ctypes.addressof(self._world)
        result = self._real(name, *words)
        if name.startswith("DP_NewNlist"):
            self._lists.add(result)
        elif name == "DP_DeleteNlist":
            self._lists.discard(given[0])
        return result

    def _stand_in(self, kind: str, given: tuple[int, ...], has_options: bool) -> int:
        names = [ctypes.string_at(given[0])]
        if kind.endswith("ModelDevi"):
            names = [*(c_char_p * c_int(given[1]).value).from_address(given[0])]
        recipe = _Recipe(kind, [self._host.files.full_name(os.fsdecode(e)) for e in names])
        if has_options and not kind.startswith(("DeepPot", "DeepSpin")):
            recipe.scope = os.fsdecode(ctypes.string_at(given[2]))
        self._note(stand_in := allocate(self._host, ctypes.sizeof(c_void_p)), recipe)
        return stand_in

    def _note(self, stand_in: int, recipe: _Recipe) -> None:
        place = c_void_p.from_address(stand_in)
        self._host.native.hook_free(place)
        place.value = keep_text(self._host, json.encode(recipe))

    def _use(self, name: str, stand_in: int, *rest: int) -> Any:
        recipe = json.decode(c_char_p.from_address(stand_in).value or b"", type=_Recipe)
        if (key := self._key(recipe)) not in self._models:
            self._models[key] = self._make(recipe), recipe
            for oldest in [*self._models][:-_MODELS_MAX]:
                self._drop(oldest)
        words = [*rest]
        if _WITH_AGE.fullmatch(name):
            words[next(at for at, each in enumerate(words) if each in self._lists) + 1] = 0
        result = self._real(name, self._models[key][0], *words)
        if name.endswith("CheckOK") and ctypes.string_at(result):  # It would keep the error.
            self._drop(key)
        elif "Set" in name:
            is_vector = name.endswith("ChargeSpin")
            value = (
                [*(c_double * c_int(rest[1]).value).from_address(rest[0])] if is_vector else None
            )
            model, recipe.settings[name] = (
                self._models.pop(key)[0],
                rest[0] if value is None else value,
            )
            self._drop(self._key(recipe))
            self._models[self._key(recipe)] = model, recipe
            self._note(stand_in, recipe)
        return result

    def _paths(self, recipe: _Recipe) -> list[bytes]:
        """The library itself reports one that does not exist."""
        paths = []
        for name in recipe.files:
            try:
                paths.append(os.fsencode(file_named(self._host, name)))
            except FileNotFoundError:
                paths.append(os.fsencode(name))
        return paths

    def _key(self, recipe: _Recipe) -> bytes:
        return b"\0".join([json.encode(recipe), *self._paths(recipe)])

    def _make(self, recipe: _Recipe) -> int:
        os.environ.update(_ENVIRONMENT)
        os.environ.setdefault("TF_CPP_MIN_LOG_LEVEL", "3")
        _load_framework(Path(recipe.files[0]).suffix)
        paths, maker = self._paths(recipe), f"DP_New{recipe.kind}"
        if recipe.kind.endswith("ModelDevi"):
            model = self._real(maker, (c_char_p * len(paths))(*paths), len(paths))
        elif recipe.scope:
            model = self._real(f"{maker}WithParam", paths[0], 0, os.fsencode(recipe.scope))
        else:
            model = self._real(maker, paths[0])
        for name, value in recipe.settings.items():
            given = (
                [value] if isinstance(value, int) else [(c_double * len(value))(*value), len(value)]
            )
            self._real(name, model, *given)
        return int(model)

    def _drop(self, key: bytes) -> None:
        if found := self._models.pop(key, None):
            self._real(f"DP_Delete{found[1].kind}", found[0])


def _result_of(name: str) -> Any:
    return c_double if name.endswith("GetCutoff") else c_int64


@functools.cache
def _load_framework(suffix: str) -> None:
    """DeePMD's wheel finds it only through the `LD_LIBRARY_PATH` that its `lmp` is given."""
    package, files = _FRAMEWORKS.get(suffix, ("", ()))
    if package and (spec := importlib.util.find_spec(package)) and spec.origin:
        for name in files:
            with contextlib.suppress(OSError):  # DeePMD says what it lacks.
                ctypes.CDLL(str(Path(spec.origin).parent / name))
