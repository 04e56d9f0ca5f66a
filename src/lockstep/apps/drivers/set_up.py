"""Reads a driver's compiled code: what comes before its loop, and how it leaves the loop."""

import dis
import functools
import hashlib
import itertools
from collections.abc import Callable, Iterator
from pathlib import PurePath
from types import CodeType, FrameType, FunctionType
from typing import Any

import numpy as np

from lockstep import ProgramError

LOOP = "for step in driver.steps(...):"
_SCALARS = (int, float, complex, str, bytes, type(None), np.number, PurePath)
_NAMING = ("LOAD_", "STORE_", "BINARY_OP", "IMPORT_", "KW_NAMES")
_FILLING = ("CACHE", "EXTENDED_ARG", "SWAP", "NOT_TAKEN")


def function_of(main: Callable[..., Any]) -> FunctionType:
    while isinstance(main, functools.partial):
        main = main.func
    if not isinstance(main, FunctionType):
        raise ProgramError(f"a driver is a function that takes `driver`, not {main!r:.80}")
    return main


def identity(main: Callable[..., Any]) -> dict[str, str]:
    """What a resume must not change, since saved objects would replace what it makes."""
    function = function_of(main)
    code, before = function.__code__, []
    for each in dis.get_instructions(code):
        if each.opname in ("LOAD_ATTR", "LOAD_METHOD") and each.argval == "steps":
            break
        before.append(each)
    else:
        raise ProgramError(f"{function.__name__}() needs a loop `{LOOP}`")
    words = [
        each.argval
        for each in before
        if each.opname.startswith(_NAMING)
        and each.opname != "LOAD_CLOSURE"
        and not isinstance(each.argval, CodeType)  # A resume may mend an observer.
    ]
    used = names_in(code) & function.__globals__.keys()
    given = {name: function.__globals__[name] for name in used}
    cells = (each.cell_contents for each in function.__closure__ or ())
    arguments = dict(zip(code.co_freevars, cells, strict=True))
    arguments |= {"defaults": function.__defaults__} if function.__defaults__ else {}
    if isinstance(main, functools.partial):
        arguments |= main.keywords | ({"arguments": main.args} if main.args else {})
    given = {n: e for n, e in given.items() if n in words or not is_constant(e)} | arguments
    found = {name: _short(text) for name, each in given.items() if (text := _as_text(each))}
    return {"lines before the loop": _short(" ".join(map(_word, words)), 0)} | {
        f"value of {name}": text for name, text in found.items()
    }


def is_constant(value: Any) -> bool:
    return isinstance(value, _SCALARS) or (type(value) is tuple and all(map(is_constant, value)))


def names_in(code: CodeType) -> set[str]:
    """The global names that it and the functions within it use."""
    found = {e.argval for e in _instructions(code) if e.opname.endswith(("_GLOBAL", "_NAME"))}
    return found.union(*(names_in(each) for each in code.co_consts if isinstance(each, CodeType)))


def begins_a_loop(frame: FrameType) -> bool:
    """Whether `for` takes the result of the present call. `enumerate` would lose its count."""
    later = (each for each in _instructions(frame.f_code) if each.offset > frame.f_lasti)
    return [*itertools.islice(_names_of(later), 2)] == ["GET_ITER", "FOR_ITER"]


def is_breaking(frame: FrameType) -> bool:
    """Whether it drops its loop by `break` or `return`, and not by an exception."""
    present = (each for each in _instructions(frame.f_code) if each.offset == frame.f_lasti)
    return any(each.opname in ("POP_TOP", "POP_ITER") for each in present)


@functools.cache
def _instructions(code: CodeType) -> list[dis.Instruction]:
    return [*dis.get_instructions(code)]


def _names_of(instructions: Iterator[dis.Instruction]) -> Iterator[str]:
    return (each.opname for each in instructions if each.opname not in _FILLING)


def _word(value: Any) -> str:
    """A set has another order in each process."""
    return repr(sorted(map(repr, value)) if isinstance(value, frozenset) else value)


def _as_text(value: Any) -> str:
    """Empty for what is no plain data, or may be another on each node."""
    if isinstance(value, np.ndarray | np.generic):
        value = value.tolist()
    if isinstance(value, dict):
        value = [*value.items()]
    if isinstance(value, list | tuple):
        return f"[{', '.join(map(_as_text, value))}]"
    if isinstance(value, float):
        return f"{value:.10g}"
    is_text = isinstance(value, str) and not value.startswith("/")
    return repr(value) if is_text or isinstance(value, int) else ""


def _short(text: str, most: int = 60) -> str:
    return text if len(text) <= most else hashlib.sha256(text.encode()).hexdigest()[:16]
