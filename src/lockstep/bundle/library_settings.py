"""The settings that travel in a manifest, since a node never runs a script's main part.

Those of the standard library are listed here, and `numerical_settings` has those of NumPy, SciPy
and Numba. For all other libraries, see `hidden_settings`.
"""

import importlib
import linecache
import os
import sys
from collections.abc import Callable, Collection, Container, Mapping
from typing import Any, NamedTuple

from lockstep.bundle import earlier_settings, numerical_settings
from lockstep.bundle.imports import own_modules
from lockstep.bundle.numerical_settings import VALUES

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
    "locale": _Setting(_read_locale, _write_locale, {}, "setlocale"),
    "numpy": _Setting(
        lambda numpy: sorted(kind for kind, mode in numpy.geterr().items() if mode == "raise"),
        lambda numpy, kinds: numpy.seterr(**dict.fromkeys(kinds, "raise")),
        [],
    ),
    "time": _Setting(lambda _: os.environ.get("TZ"), _write_zone, None, "tzset"),
}


def changed(imported: Collection[str] = ("csv",)) -> dict[str, Any]:
    """By library, those that this thread has set, for a program that has `imported` packages."""
    loaded = {name: each for name, each in _SETTINGS.items() if sys.modules.get(name)}
    if {"csv", "pandas"}.isdisjoint(imported):
        loaded.pop("csv", None)  # Most scripts write only their own tables.
    code = users_code()
    loaded = {name: each for name, each in loaded.items() if each.setter in code}
    found = {name: each.read(sys.modules[name]) for name, each in loaded.items()}
    return {name: value for name, value in found.items() if value != loaded[name].default}


def silent_if_lost(settings: dict[str, Any]) -> dict[str, Any]:
    """Without dialects that have new names: a task that lacks one fails, and names it."""
    is_redefined = {"excel", "excel-tab", "unix"}.intersection(settings.get("csv", ()))
    return {name: value for name, value in settings.items() if name != "csv" or is_redefined}


def numerical(imported: Collection[str]) -> tuple[dict[str, Any], numerical_settings.Values]:
    """Those that travel, as in a manifest, and all that a node must end up with."""
    values = numerical_settings.changed(imported)
    plain = numerical_settings.travelling(values)
    return {VALUES: plain} if plain else {}, values


def users_code() -> str:
    script = vars(sys.modules["__main__"])
    files = [script.get("__file__"), *(each.__file__ for each in own_modules().values())]
    texts = ["".join(linecache.getlines(file)) for file in files if file]
    return "\n".join([*texts, *script.get("_ih", ()), *sys.orig_argv])  # `_ih`: a notebook's cells.


def apply_numerical(settings: Mapping[str, Any]) -> None:
    """Once the pickle is read, and before a factory is called."""
    earlier_settings.write_found(settings)
    numerical_settings.write(settings.get(VALUES, {}))


def apply(settings: Mapping[str, Any], packages: Container[str]) -> None:
    """Once the program has loaded."""
    earlier_settings.apply(settings, packages)
    for name, setting in _SETTINGS.items():
        if name in settings:
            setting.write(importlib.import_module(name), settings[name])
