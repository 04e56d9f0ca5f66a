"""Reads a driver's compiled code: what comes before its loop, and how it leaves the loop."""

import bisect
import dis
import functools
import hashlib
import itertools
import sys
from collections.abc import Callable, Iterator
from pathlib import PurePath
from types import CodeType, FrameType, FunctionType
from typing import Any

import numpy as np

from lockstep import ProgramError

LOOP = "for step in driver.steps(...):"
_SCALARS = (int, float, complex, str, bytes, type(None), np.number, PurePath)
_NAMING = ("LOAD_", "STORE_", "BINARY_OP", "IMPORT_", "KW_NAMES")
_OF_A_CLASS = ("__firstlineno__", "__static_attributes__")  # They change with allowed edits.
_ATTRIBUTES = ("LOAD_ATTR", "LOAD_METHOD")
_FILLING = ("CACHE", "EXTENDED_ARG", "SWAP", "NOT_TAKEN")
_CLOSING = (
    "MAKE_CELL",
    "COPY_FREE_VARS",
    "LOAD_CLOSURE",
    "MAKE_FUNCTION",
    "SET_FUNCTION_ATTRIBUTE",
)


def function_of(main: Callable[..., Any]) -> FunctionType:
    while isinstance(main, functools.partial):
        main = main.func
    if not isinstance(main, FunctionType):
        raise ProgramError(f"a driver is a function that takes `driver`, not {main!r:.80}")
    return main


def identity(main: Callable[..., Any]) -> dict[str, str]:
    """What a resume must not change, since saved objects would replace what it makes."""
    function, words = function_of(main), words_before_loop(main)
    code = function.__code__
    used = names_in(code) & function.__globals__.keys()
    given = {name: function.__globals__[name] for name in used}
    cells = (each.cell_contents for each in function.__closure__ or ())
    arguments = dict(zip(code.co_freevars, cells, strict=True))
    arguments |= {"defaults": function.__defaults__} if function.__defaults__ else {}
    if isinstance(main, functools.partial):
        arguments |= main.keywords | ({"arguments": main.args} if main.args else {})
    given = {n: e for n, e in given.items() if n in words or not is_constant(e)} | arguments
    found = {name: short(text) for name, each in given.items() if (text := as_text(each))}
    return {"lines before the loop": short(" ".join(map(_word, words)), 0)} | {
        f"value of {name}": text for name, text in found.items()
    }


def words_before_loop(main: Callable[..., Any]) -> list[Any]:
    code = function_of(main).__code__
    return _words_of(code, _acting(code)[: _index_of_loop(main)])


def _index_of_loop(main: Callable[..., Any]) -> int:
    code = function_of(main).__code__
    bound = len(main.args) if isinstance(main, functools.partial) else 0
    driver, all_ = code.co_varnames[bound : bound + 1], _acting(code)
    for at, each in enumerate(all_):
        if each.opname in _ATTRIBUTES and each.argval == "steps" and _name(all_[at - 1]) in driver:
            return at
    raise ProgramError(f"{code.co_name}() needs a loop `{LOOP}`")


def digest_of(code: CodeType) -> str:
    return short(" ".join(map(_word, _words_of(code, _acting(code)))), 0)


@functools.cache
def exact_digest(code: CodeType) -> str:
    """Of all that it does itself. The functions within it have digests of their own."""
    return _digest(code, _acting(code))


def exact_digest_before_loop(main: Callable[..., Any]) -> str:
    all_, at = _acting(code := function_of(main).__code__), _index_of_loop(main)
    at += [each.opname for each in all_[at:]].index("FOR_ITER")
    lines = {*map(_line_of, all_[:at])}
    # From Python 3.12 on, the handlers of exceptions come last.
    earlier = {*range(_line_of(all_[at]) or 0)} - lines
    return _digest(code, all_[:at] + [e for e in all_[at:] if _line_of(e) in earlier])


def attributes_in_loop(main: Callable[..., Any]) -> set[str]:
    later = _acting(function_of(main).__code__)[_index_of_loop(main) :]
    end = next(each.argval for each in later if each.opname == "FOR_ITER")
    return {each.argval for each in later if each.opname in _ATTRIBUTES and each.offset < end}


def attributes_in(code: CodeType) -> set[str]:
    """Those that it reads."""
    return {each.argval for each in _instructions(code) if each.opname in _ATTRIBUTES}


def _digest(code: CodeType, instructions: list[dis.Instruction]) -> str:
    """It stays the same if a function within the code uses other variables."""
    cells, kept = {*code.co_cellvars, *code.co_freevars}, list[tuple[int, str, Any]]()
    for each in instructions:
        name, value = each.opname, each.argval
        if isinstance(value, CodeType):
            del kept[len(kept) - bool(value.co_freevars) :]  # The tuple of its cells.
        elif name == "STORE_NAME" and value in _OF_A_CLASS:
            kept.pop()
        elif "_FAST" in name or name in ("LOAD_DEREF", "STORE_DEREF", "DELETE_DEREF"):
            actions = [e for e in name.split("_") if e in ("LOAD", "STORE", "DELETE")]
            for action, variable in zip(actions, _variables_of(each), strict=False):
                if not ("_FAST" in name and variable in cells):
                    kept.append((each.offset, action, variable))
        elif name not in _CLOSING:
            kept.append((each.offset, name, _Jump(value) if each.opcode in dis.hasjrel else value))
    offsets = [offset for offset, _, _ in kept]
    words = (
        (name, bisect.bisect_left(offsets, value) if isinstance(value, _Jump) else _word(value))
        for _, name, value in kept
    )
    return short(repr((code.co_varnames[: code.co_argcount + code.co_kwonlyargcount], [*words])), 0)


class _Jump(int):
    """An offset."""


def _line_of(instruction: dis.Instruction) -> int | None:
    return instruction.positions.lineno if instruction.positions else None


def _variables_of(instruction: dis.Instruction) -> tuple[Any, ...]:
    """One instruction may load or store two."""
    found = instruction.argval
    return found if "_FAST" in instruction.opname and isinstance(found, tuple) else (found,)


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


def finder_of_argument(frame: FrameType) -> Callable[[], Any]:
    """If that of the present call is a variable or its attribute, it returns the latest value."""
    before = [e for e in _acting(frame.f_code) if e.offset < frame.f_lasti]
    before, path = [each for each in before if "CALL" not in each.opname], list[str]()
    while before[-1].opname == "LOAD_ATTR":
        path.insert(0, before.pop().argval)
    if not any(kind in before[-1].opname for kind in ("_FAST", "_DEREF", "_GLOBAL")):
        return lambda: None
    name, is_global = _name(before[-1]), "_GLOBAL" in before[-1].opname

    def find() -> Any:
        found = (frame.f_globals if is_global else frame.f_locals).get(name)
        return functools.reduce(lambda owner, each: getattr(owner, each, None), path, found)

    return find


def is_breaking(frame: FrameType) -> bool:
    """Whether it drops its loop by `break` or `return`, and not by an exception."""
    present = (each for each in _instructions(frame.f_code) if each.offset == frame.f_lasti)
    return any(each.opname in ("POP_TOP", "POP_ITER") for each in present)


@functools.cache
def _instructions(code: CodeType) -> list[dis.Instruction]:
    return [*dis.get_instructions(code)]


def _acting(code: CodeType) -> list[dis.Instruction]:
    return [each for each in _instructions(code) if each.opname not in _FILLING]


def _words_of(code: CodeType, instructions: list[dis.Instruction]) -> list[Any]:
    cells = {*code.co_cellvars, *code.co_freevars} if sys.version_info >= (3, 13) else set()
    return [
        word
        for each in instructions
        if each.opname.startswith(_NAMING) and each.opname != "LOAD_CLOSURE"
        for word in _variables_of(each)
        if not isinstance(word, CodeType)  # A resume may mend an observer.
        and not ("_FAST" in each.opname and word in cells)
    ]


def _name(instruction: dis.Instruction) -> Any:
    return _variables_of(instruction)[-1]


def _names_of(instructions: Iterator[dis.Instruction]) -> Iterator[str]:
    return (each.opname for each in instructions if each.opname not in _FILLING)


def _word(value: Any) -> str:
    """A set has another order in each process."""
    return repr(sorted(map(repr, value)) if isinstance(value, frozenset) else value)


def as_text(value: Any) -> str:
    """Empty for what is no plain data, or may be another on each node."""
    if isinstance(value, np.ndarray | np.generic):
        value = value.tolist()
    if isinstance(value, dict):
        value = [*value.items()]
    if isinstance(value, list | tuple):
        return f"[{', '.join(map(as_text, value))}]"
    if isinstance(value, float):
        return f"{value:.10g}"
    is_text = isinstance(value, str) and not value.startswith("/")
    return repr(value) if is_text or isinstance(value, int) else ""


def short(text: str, most: int = 60) -> str:
    return text if len(text) <= most else hashlib.sha256(text.encode()).hexdigest()[:16]
