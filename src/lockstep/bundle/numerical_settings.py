"""The settings of NumPy, SciPy and Numba, and the variables of the standard library's arithmetic.

Their public interfaces are few and known, so each is read here and in a fresh process. What differs
travels if it is a plain value. The program must make any other difference itself, or is refused.
"""

import contextlib
import functools
import importlib
import json
import math
import re
import subprocess
import sys
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from types import ModuleType
from typing import Any, NamedTuple

import numpy as np

from lockstep.errors import ProgramError

Values = dict[str, str]
"""By place, as in `numpy:get_printoptions().precision`: a literal, or `<` and a description."""

VALUES = "values"  # Their key among a manifest's settings.
PACKAGES = ("numba", "numpy", "scipy")
_STANDARD = ("cmath", "fractions", "math", "statistics", "string", "textwrap")
"""What scripts set in the standard library's other modules describes their own process."""
_PUBLIC = re.compile(r"numba(\.core\.config)?|(numpy|scipy)(\.(?!testing|f2py|core)[a-z]\w*)?")
_OF_A_PROCESS = re.compile(r"CACHE|THREAD")  # Of Numba's configuration.
_CHILD = (
    "import sys, json, os; out = os.fdopen(os.dup(1), 'w'); os.dup2(2, 1); "
    f"sys.path[:], modules = json.load(sys.stdin); import {__name__} as this; "
    "json.dump(this._imported(modules), out); out.close(); os._exit(0)"
)


class _Options(NamedTuple):
    """Settings that a module keeps behind functions."""

    read: Callable[[Any], Mapping[str, Any]]
    write: Callable[[Any, str, Any], object] | None = None


def _fft_backends(_: Any) -> dict[str, Any]:
    """The chosen one and the registered ones."""
    state = importlib.import_module("scipy._lib.uarray").get_state()._pickle()
    (chosen, *_), registered, *_ = state[0]["numpy.scipy.fft"]
    return {"backend": chosen, "others": [*map(_text, registered)]}


_OPTIONS: dict[str, dict[str, _Options]] = {
    "numpy": {
        "get_printoptions()": _Options(
            lambda np: np.get_printoptions(),
            lambda np, key, value: np.set_printoptions(**{key: value}),
        ),
        "getbufsize()": _Options(  # It decides the order of a sum.
            lambda np: {"size": np.getbufsize()}, lambda np, _, size: np.setbufsize(size)
        ),
        "geterrcall()": _Options(lambda np: {"handler": np.geterrcall()}),
    },
    "numpy.ma": {
        "masked_print_option": _Options(
            lambda ma: vars(ma.masked_print_option),
            lambda ma, key, value: setattr(ma.masked_print_option, key, value),
        )
    },
    "numpy.polynomial": {
        "printstyle": _Options(
            lambda module: {"name": "unicode" if module.Polynomial._use_unicode else "ascii"},
            lambda module, _, name: module.set_default_printstyle(name),
        )
    },
    "scipy.fft": {"backends": _Options(_fft_backends)},
    "scipy.special": {
        "geterr()": _Options(
            lambda special: special.geterr(),
            lambda special, kind, mode: special.seterr(**{kind: mode}),
        )
    },
}


def changed(packages: Collection[str]) -> Values:
    """What differs from a fresh import, for a program that uses `packages`."""
    tops = {"numpy", *packages, *(PACKAGES if {*packages} - {*PACKAGES} else ())}
    public = [name for name in [*sys.modules] if _PUBLIC.fullmatch(name)]
    modules = sorted(name for name in public if name.partition(".")[0] in tops)
    modules += filter(sys.modules.__contains__, _STANDARD)
    fresh = _fresh(json.dumps([[*map(str, sys.path)], modules]))
    return {at: value for at, value in _read(modules).items() if fresh.get(at, value) != value}


def travelling(values: Values) -> Values:
    return {at: value for at, value in values.items() if not value.startswith("<")}


def missing(values: Values) -> Values:
    """Those that this process lacks."""
    here = _read({at.partition(":")[0] for at in values})
    return {at: value for at, value in values.items() if here.get(at) != value}


def write(values: Values) -> None:
    for at, text in values.items():
        name, _, path = at.partition(":")
        module, (*outer, last) = importlib.import_module(name), path.split(".")
        if outer and (options := _OPTIONS.get(name, {}).get(outer[0])) and options.write:
            options.write(module, last, literal(text))
        else:
            setattr(functools.reduce(getattr, outer, module), last, literal(text))


def literal(text: str) -> Any:
    return eval(text, {"inf": math.inf, "nan": math.nan})


def _read(modules: Iterable[str]) -> Values:
    found: Values = {}
    for name in modules:
        if module := sys.modules.get(name):
            found |= ((f"{name}:{path}", text) for path, text in _within(name, module))
    return found


def _within(name: str, module: ModuleType) -> Iterator[tuple[str, str]]:
    for key, value in _public(module):
        yield key, _text(value)
        if issubclass(type(value), type):
            yield from ((f"{key}.{inner}", _text(each)) for inner, each in _public(value))
    for key, options in _OPTIONS.get(name, {}).items():
        with contextlib.suppress(AttributeError, ImportError, LookupError):  # In another release.
            for inner, each in options.read(module).items():
                yield f"{key}.{inner}", _text(each) if options.write else f"<{_text(each)}"


def _public(holder: object) -> list[tuple[str, Any]]:
    pairs = [*vars(holder).items()]
    return [(key, each) for key, each in pairs if key[0] != "_" and not _OF_A_PROCESS.search(key)]


def _text(value: Any) -> str:
    kind = type(value)
    if value is None or kind in (bool, int, float, str, bytes):
        return repr(value)
    if kind in (list, tuple, dict):  # Others hold it too, so a copy cannot take its place.
        parts = value.items() if kind is dict else enumerate(value)
        return f"<{[(str(key), _text(each)) for key, each in parts]}"
    if issubclass(kind, np.integer | np.float64 | np.float32):
        return repr(value.item())
    return f"<{getattr(value, '__qualname__', '') if callable(value) else ''} {kind.__name__}"


@functools.cache
def _fresh(question: str) -> Any:
    command = [sys.executable, "-P", "-c", _CHILD]
    child = subprocess.run(command, input=question.encode(), capture_output=True, check=False)
    if child.returncode or not child.stdout:
        said = child.stderr.decode(errors="replace")[-2000:]
        raise ProgramError(f"a fresh process cannot import the program's libraries:\n{said}")
    return json.loads(child.stdout)


def _imported(modules: list[str]) -> Values:
    for name in modules:
        with contextlib.suppress(Exception):  # A library may make modules as it runs.
            importlib.import_module(name)
    return _read(modules)
