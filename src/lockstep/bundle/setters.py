"""Tells from a library's bytecode where a function keeps its arguments, if it is a setter."""

import dis
import functools
import inspect
import itertools
from collections.abc import Collection, Iterator
from types import CodeType, FunctionType
from typing import NamedTuple

_STORES = ("STORE_GLOBAL", "STORE_SUBSCR", "STORE_ATTR")
_ADDERS = ("update", "append", "extend")

_Line = list[dis.Instruction]


class Kept(NamedTuple):
    variables: set[str]  # Of its module.
    attributes: set[str]  # Of a method's object.
    has_result: bool = False


def methods(kind: type, names: Collection[str]) -> Iterator[tuple[FunctionType, Kept]]:
    for base in type.__dict__["__mro__"].__get__(kind):  # A metaclass may compute attributes.
        for name in vars(base).keys() & names:
            is_wrapped = type(method := vars(base)[name]) in (classmethod, staticmethod)
            if type(function := method.__func__ if is_wrapped else method) is FunctionType:
                yield function, kept_by(function.__code__, type(method) is not staticmethod)


@functools.cache
def kept_by(code: CodeType, is_method: bool = False) -> Kept:
    """Nothing, if it returns a value that it may have computed, as a cache does."""
    steps, arguments = [*dis.get_instructions(code)], inspect.getargs(code)
    lines = [[*each] for _, each in itertools.groupby(steps, _line_number)]
    given = {*arguments.args[is_method:], arguments.varargs, arguments.varkw}
    variables, attributes = set[str](), set[str]()
    for line in lines:
        is_store = any(each.opname in _STORES or each.argval in _ADDERS for each in line)
        if is_store and given.intersection(_locals(line, "LOAD_FAST")):
            variables |= _globals(line)
            attributes |= _attributes(line, arguments.args[:is_method])

    def is_old(name: str) -> bool:
        """Whether a local variable has an argument, or what it has replaced."""
        sources = [line for line in lines if name in _locals(line, "STORE_FAST")]
        return len(sources) == (name not in {*given, *arguments.args}) and all(
            variables & _globals(line) or attributes & _attributes(line, arguments.args[:1])
            for line in sources
        )

    has_result = False
    for before, step in itertools.pairwise(steps):
        result = {"RETURN_VALUE": before, "RETURN_CONST": step}.get(step.opname)
        if result and not (result.opname.endswith("_CONST") and result.argval is None):
            if not any(map(is_old, _locals([result], "LOAD_FAST"))):
                return Kept(set(), set())
            has_result = True
    return Kept(variables, attributes, has_result)


def _line_number(step: dis.Instruction) -> int | None:
    return step.positions.lineno if step.positions else None


def _locals(line: _Line, action: str) -> list[str]:
    """From Python 3.13 on, one instruction may act on two."""
    found = []
    for each in (each for each in line if action in each.opname):
        names = each.argval if type(each.argval) is tuple else [each.argval]
        verbs = [word for word in each.opname.split("_") if word in ("LOAD", "STORE")]
        found += [name for name, verb in zip(names, verbs, strict=False) if verb in action]
    return found


def _globals(line: _Line) -> set[str]:
    return {each.argval for each in line if each.opname.endswith("_GLOBAL")}


def _attributes(line: _Line, owner: list[str]) -> set[str]:
    return {
        step.argval
        for before, step in itertools.pairwise(line)
        if step.opname.endswith("_ATTR") and owner and _locals([before], "LOAD_FAST")[-1:] == owner
    }
