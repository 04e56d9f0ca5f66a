"""The settings of libraries that decide a task's numbers.

A node never runs the script, so they travel in the manifest. `library_state` finds them in any
library. Those that it cannot read or copy are listed here.
"""

import importlib
import json
import linecache
import os
import re
import sys
from collections.abc import Callable, Collection, Container, Mapping
from typing import Any, NamedTuple

from lockstep.bundle import library_state
from lockstep.bundle.imports import own_modules

FOUND = "*"  # The key of those that `library_state` has found.
_DRAWING = frozenset({"matplotlib", "pylab", "seaborn"})
_COMPUTING = ("cmath", "fractions", "math", "statistics", "string", "textwrap")
"""Of the standard library. What scripts set in its other modules describes their own process."""
_OF_A_DIALECT = (
    *("delimiter", "doublequote", "escapechar", "lineterminator"),
    *("quotechar", "quoting", "skipinitialspace"),
)


class _Setting(NamedTuple):
    read: Callable[[Any], Any]
    write: Callable[[Any, Any], object]
    default: Any
    setter: str = ""  # If given, the user's code must name it. Toolkits make their own settings.


def _read_decimal(decimal: Any) -> list[Any]:
    now = decimal.getcontext()
    traps = sorted(signal.__name__ for signal, is_set in now.traps.items() if is_set)
    return [now.prec, now.rounding, now.Emin, now.Emax, traps]


def _write_decimal(decimal: Any, value: list[Any]) -> None:
    traps = [getattr(decimal, name) for name in value[-1]]
    decimal.setcontext(decimal.Context(*value[:-1], traps=traps))


def _read_matplotlib(matplotlib: Any) -> dict[str, Any]:
    """Its checks take back as text what JSON lacks. The backend describes a screen."""
    now, first = (dict(dict.items(m)) for m in (matplotlib.rcParams, matplotlib.rcParamsOrig))
    keys = sorted(now.keys() - {"backend", "interactive"})
    own = {key: now[key] for key in keys if str(now[key]) != str(first.get(key))}
    return dict(json.loads(json.dumps(own, default=str)))


def _read_locale(locale: Any) -> dict[str, str]:
    """Python itself takes `LC_CTYPE` from each machine's environment."""
    kinds = "LC_COLLATE", "LC_MONETARY", "LC_NUMERIC", "LC_TIME"
    now = {kind: locale.setlocale(getattr(locale, kind)) for kind in kinds}
    return {kind: name for kind, name in now.items() if name != "C"}


def _write_locale(locale: Any, names: dict[str, str]) -> None:
    for kind, name in names.items():
        locale.setlocale(getattr(locale, kind), name)


def _read_dialects(csv: Any) -> dict[str, dict[str, Any]]:
    """Those that the script has registered."""

    def fields(dialect: Any) -> dict[str, Any]:
        return {name: getattr(dialect, name, None) for name in _OF_A_DIALECT}

    own = {"excel": csv.excel, "excel-tab": csv.excel_tab, "unix": csv.unix_dialect}
    now = {name: fields(csv.get_dialect(name)) for name in sorted(csv.list_dialects())}
    return {name: each for name, each in now.items() if each != fields(own.get(name))}


def _write_dialects(csv: Any, dialects: dict[str, dict[str, Any]]) -> None:
    for name, fields in dialects.items():
        csv.register_dialect(name, **fields)


def _write_zone(time: Any, zone: str) -> None:
    os.environ["TZ"] = zone
    time.tzset()


_SETTINGS = {
    "calendar": _Setting(lambda c: int(c.firstweekday()), lambda c, day: c.setfirstweekday(day), 0),
    "csv": _Setting(_read_dialects, _write_dialects, {}, "register_dialect"),
    "decimal": _Setting(
        _read_decimal,
        _write_decimal,
        [
            28,
            "ROUND_HALF_EVEN",
            -999999,
            999999,
            ["DivisionByZero", "InvalidOperation", "Overflow"],
        ],
    ),
    "jax": _Setting(
        lambda jax: bool(jax.config.jax_enable_x64),
        lambda jax, value: jax.config.update("jax_enable_x64", bool(value)),
        False,
    ),
    "locale": _Setting(_read_locale, _write_locale, {}, "setlocale"),
    "matplotlib": _Setting(_read_matplotlib, lambda m, keys: m.rcParams.update(keys), {}),
    "mpmath": _Setting(
        lambda mpmath: int(mpmath.mp.prec),
        lambda mpmath, bits: setattr(mpmath.mp, "prec", bits),
        53,
    ),
    "numpy": _Setting(
        lambda numpy: sorted(kind for kind, mode in numpy.geterr().items() if mode == "raise"),
        lambda numpy, kinds: numpy.seterr(**dict.fromkeys(kinds, "raise")),
        [],
    ),
    "time": _Setting(lambda _: os.environ.get("TZ"), _write_zone, None, "tzset"),
    "torch": _Setting(
        lambda torch: str(torch.get_default_dtype()).removeprefix("torch."),
        lambda torch, name: torch.set_default_dtype(getattr(torch, name)),
        "float32",
    ),
}


def changed(imported: Collection[str] = (*_DRAWING, "csv")) -> dict[str, Any]:
    """By library, those that this thread has set, for a program that has `imported` packages."""
    loaded = {name: each for name, each in _SETTINGS.items() if sys.modules.get(name)}
    if _DRAWING.isdisjoint(imported):
        loaded.pop("matplotlib", None)  # Most scripts style only their own plots.
    if {"csv", "pandas"}.isdisjoint(imported):
        loaded.pop("csv", None)  # And most write only their own tables.
    code = users_code()
    loaded = {name: each for name, each in loaded.items() if each.setter in code}
    found = {name: each.read(sys.modules[name]) for name, each in loaded.items()}
    return {name: value for name, value in found.items() if value != loaded[name].default}


def silent_if_lost(settings: dict[str, Any]) -> dict[str, Any]:
    """Without dialects that have new names: a task that lacks one fails, and names it."""
    is_redefined = {"excel", "excel-tab", "unix"}.intersection(settings.get("csv", ()))
    return {name: value for name, value in settings.items() if name != "csv" or is_redefined}


def found(imported: Collection[str]) -> tuple[dict[str, Any], library_state.Values]:
    """The other settings: those that travel, and all that a node must end up with."""
    code = users_code()
    others = {"lockstep", "mpmath", *_DRAWING, *sys.stdlib_module_names}
    used = library_state.used_by({"numpy", *imported} - others) - others
    used.update(_COMPUTING)
    values = library_state.changed(used.intersection({*re.findall(r"\w+", code), *imported}), code)
    values = {at: values[at] for at in values if at != '["numpy", "geterr"]'}  # Listed.
    plain = {at: value for at, value in values.items() if not library_state.is_opaque(value)}
    return {FOUND: plain} if plain else {}, values


def users_code() -> str:
    script = vars(sys.modules["__main__"])
    files = [script.get("__file__"), *(each.__file__ for each in own_modules().values())]
    texts = ["".join(linecache.getlines(file)) for file in files if file]
    return "\n".join([*texts, *script.get("_ih", ()), *sys.orig_argv])  # `_ih`: a notebook's cells.


def apply_found(settings: Mapping[str, Any]) -> None:
    """Once the pickle is read, and before a factory is called."""
    library_state.write(settings.get(FOUND, {}))


def variables(settings: Mapping[str, Any]) -> dict[str, str]:
    """To set before the program loads, since JAX rounds the arrays that it unpickles."""
    return {"JAX_ENABLE_X64": "1"} if settings.get("jax") is True else {}


def begin(settings: Mapping[str, Any]) -> None:
    """Before the pickle is read. JAX's may list the modules that were imported before it."""
    if isinstance(earlier := settings.get("jax"), list):
        for name in earlier:
            importlib.import_module(name)
        _SETTINGS["jax"].write(importlib.import_module("jax"), True)


def apply(settings: Mapping[str, Any], packages: Container[str]) -> None:
    """Once the program has loaded. A library that it does not need is not imported."""
    for name, value in settings.items():
        if name in sys.modules or name in packages or name in sys.stdlib_module_names:
            _SETTINGS[name].write(importlib.import_module(name), value)
