"""Reads the settings that releases up to 0.9.1 captured within libraries, for their stored runs."""

import contextlib
import functools
import importlib
import json
import sys
from collections.abc import Callable, Container, Mapping
from contextvars import Context, ContextVar
from typing import Any

from lockstep.bundle import numerical_settings
from lockstep.bundle.numerical_settings import VALUES, literal

FOUND = "*"
"""The key of literals, each by its place: JSON of a module, a variable, and keys within that."""

_WRITERS: dict[str, Callable[[Any, Any], object]] = {
    "jax": lambda jax, value: jax.config.update("jax_enable_x64", bool(value)),
    "matplotlib": lambda matplotlib, keys: matplotlib.rcParams.update(keys),
    "mpmath": lambda mpmath, bits: setattr(mpmath.mp, "prec", bits),
    "torch": lambda torch, name: torch.set_default_dtype(getattr(torch, name)),
}
_HOLDS: dict[str, Callable[[Any, Any], bool]] = {
    "jax": lambda jax, _: jax.config.jax_enable_x64,
    "matplotlib": lambda matplotlib, keys: all(
        str(matplotlib.rcParams[key]) == str(matplotlib.RcParams({key: value})[key])
        for key, value in keys.items()
    ),
    "mpmath": lambda mpmath, bits: mpmath.mp.prec == bits,
    "torch": lambda torch, name: torch.get_default_dtype() == getattr(torch, name),
}


def are_same(earlier: Mapping[str, Any], present: Mapping[str, Any]) -> bool:
    """Whether the script that has the `present` settings would have been given the `earlier`."""
    if earlier == present or VALUES in earlier:
        return earlier == present
    found, values = dict(earlier.get(FOUND, {})), dict(present.get(VALUES, {}))
    listed = {*earlier, *present} - {FOUND, VALUES, *_HOLDS}
    if any(earlier.get(name) != present.get(name) for name in listed):
        return False
    # These belong to the script's thread, which this may not be.
    old = {at: found.pop(at) for at in [*found] if '"format_options"' in at}
    new = {at: values.pop(at) for at in [*values] if old and "get_printoptions" in at}
    names = {json.loads(at)[-1] for at in found}
    with contextlib.suppress(Exception):  # The library no longer has it.
        (apart := Context()).run(numerical_settings.write, new)
        return (
            all(apart.run(_holds, at, text) for at, text in old.items())
            and all(at.replace(":", ".").rpartition(".")[2] in names for at in values)
            and all(_holds(at, text) for at, text in found.items())
            and all(
                _HOLDS[name](sys.modules[name], earlier[name]) for name in {*earlier} & {*_HOLDS}
            )
        )
    return False


def variables(settings: Mapping[str, Any]) -> dict[str, str]:
    """To set before the program loads, since JAX rounds the arrays that it unpickles."""
    return {"JAX_ENABLE_X64": "1"} if settings.get("jax") is True else {}


def begin(settings: Mapping[str, Any]) -> None:
    """Before the pickle is read. JAX's may list the modules that were imported before it."""
    if isinstance(earlier := settings.get("jax"), list):
        for name in earlier:
            importlib.import_module(name)
        _WRITERS["jax"](importlib.import_module("jax"), True)


def write_found(settings: Mapping[str, Any]) -> None:
    """Once the pickle is read, and before a factory is called."""
    values = settings.get(FOUND, {})
    for at in sorted(values, key=lambda each: len(json.loads(each))):
        module, *keys, last = json.loads(at)
        holder = functools.reduce(_part, keys, importlib.import_module(module))
        value = literal(values[at])
        with contextlib.suppress(LookupError):
            if value == {} and isinstance(_part(holder, last), dict):
                continue  # The program's own imports have made it.
        if isinstance(holder, dict):
            dict.__setitem__(holder, last, value)
        elif isinstance(holder, ContextVar):
            holder.set(value)
        elif _is_getter(last, vars(holder).get(last)):
            getattr(holder, f"s{last[1:]}")(value)
        elif isinstance(holder, type):
            setattr(holder, last, value)
        else:
            vars(holder)[last] = value


def apply(settings: Mapping[str, Any], packages: Container[str]) -> None:
    """Once the program has loaded. A library that it does not need is not imported."""
    for name, write in _WRITERS.items():
        if name in settings and (name in sys.modules or name in packages):
            write(importlib.import_module(name), settings[name])


def _holds(at: str, text: str) -> bool:
    module, *keys = json.loads(at)
    value: Any = functools.reduce(_part, keys, sys.modules[module])
    value = value() if _is_getter(keys[-1], value) else value
    return isinstance(value, dict) if text == "{}" else repr(value) == text


def _is_getter(name: str, value: Any) -> bool:
    return name.startswith("get") and callable(value)


def _part(holder: Any, key: str) -> Any:
    if isinstance(holder, ContextVar):
        return holder.get()
    return dict.__getitem__(holder, key) if isinstance(holder, dict) else vars(holder)[key]
