"""Finds where a library's functions and methods keep the arguments that the user's code gives."""

import ast
import dis
import functools
import inspect
import linecache
import textwrap
import tokenize
from collections.abc import Collection, Iterator, Mapping
from types import CodeType, FunctionType
from typing import Any

Place = tuple[str, ...]
"""A module, one of its variables, and attributes."""
Spaces = Mapping[str, dict[str, Any]]

_STORES = {"STORE_GLOBAL", "STORE_SUBSCR", "STORE_ATTR"}
_PURE = {"abs", "bool", "float", "int", "isinstance", "len", "list", "max", "min", "str", "tuple"}


def places(spaces: Spaces, called: Collection[str], assigned: Collection[str]) -> list[list[Place]]:
    """Those that one call writes together. An `assigned` name may be that of a property."""
    variables = [
        ((m, k), v) for m, space in spaces.items() for k, v in space.items() if k[:2] != "__"
    ]
    instances: dict[int, list[Place]] = {}  # By each of their classes.
    for at, value in variables:
        kinds = type.__getattribute__(type(value), "__mro__")
        if not any("__setattr__" in vars(kind) for kind in kinds[:-1]):
            for kind in kinds:
                instances.setdefault(id(kind), []).append(at)
    heirs: dict[int, list[Place]] = {}
    for at, value in variables:
        if issubclass(type(value), type) and vars(value).get("__module__") == at[0]:
            for kind in type.__getattribute__(value, "__mro__"):
                heirs.setdefault(id(kind), []).append(at)
    found: list[list[Place]] = []
    for at, value in variables:
        if type(value) is FunctionType and at[1] in called:
            found += _written(value, [])
        elif issubclass(type(value), type) and vars(value).get("__module__") == at[0]:
            for name, member in [*vars(value).items()]:
                if name in assigned and type(member) is property:
                    found += _written(member.fset, instances.get(id(value), []))
                elif name in called and type(member) in (classmethod, staticmethod):
                    found += _written(
                        member.__func__, heirs[id(value)] * (type(member) is classmethod)
                    )
                elif name in called and name[:2] != "__":
                    found += _written(member, instances.get(id(value), []))
    return [each for each in found if each and all(at[0] in spaces for at in each)]


def counters(kind: type) -> set[str]:
    """The attributes that its own methods count up, as for unique names."""
    members = (m.__func__ if type(m) is classmethod else m for m in vars(kind).values())
    names: set[str] = set()
    for function in (each for each in members if type(each) is FunctionType):
        steps = [each for each in dis.get_instructions(function) if each.opname != "SWAP"]
        for one, add, store in zip(steps, steps[1:], steps[2:], strict=False):
            if (one.argrepr, add.argrepr, store.opname) == ("1", "+=", "STORE_ATTR"):
                names.add(store.argval)
    return names


def _written(function: object, owners: list[Place]) -> Iterator[list[Place]]:
    """`owners` are what its first parameter may be."""
    if type(function) is FunctionType:
        code, module = function.__code__, function.__globals__.get("__name__", "")
        shared = [(module, *path) for path in _kept(code) if path[0] not in code.co_varnames]
        own = [path[1:] for path in _kept(code) if path[0] in code.co_varnames]
        for owner in owners if own else [()]:
            yield [*shared, *((*owner, *path) for path in own)]


@functools.cache
def _kept(code: CodeType) -> list[tuple[str, ...]]:
    """Nothing if it may change anything else, since that would not travel with them."""
    steps = [*dis.get_instructions(code)]
    if _STORES.isdisjoint(each.opname for each in steps):
        return []
    lines = linecache.getlines(code.co_filename)[code.co_firstlineno - 1 :]
    try:
        tree = ast.parse(textwrap.dedent("".join(inspect.getblock(lines))))
    except (SyntaxError, tokenize.TokenError):
        return []
    given, shared = {*inspect.getargs(code).args}, {s.argval for s in steps if "GLOBAL" in s.opname}
    first, paths = code.co_varnames[: min(code.co_argcount, 1)], list[tuple[str, ...]]()
    raised = {id(n) for each in ast.walk(tree) if type(each) is ast.Raise for n in ast.walk(each)}
    for node in (each for each in ast.walk(tree) if id(each) not in raised):
        match node:
            case ast.Call(ast.Name(name)) if name in _PURE:
                pass
            case ast.Call() | ast.AugAssign() | ast.Delete() | ast.With() | ast.For():
                return []
            case ast.NamedExpr() | ast.Import() | ast.ImportFrom():
                return []
            case ast.Assign(_, value) | ast.AnnAssign(_, _, ast.expr() as value):
                for target in node.targets if isinstance(node, ast.Assign) else [node.target]:
                    path = _path_of(target)
                    if isinstance(target, ast.Name) and target.id not in shared:
                        continue
                    is_seen = path and (path[0] in shared or path[0] in first)
                    if not (is_seen and _is_made_of(value, given)):
                        return []
                    paths.append(path)
    mangled = {name[name.index("__") :]: name for name in code.co_names if "__" in name}
    return [tuple(mangled.get(name, name) for name in path) for path in paths]


def _is_made_of(value: ast.expr, arguments: set[str]) -> bool:
    """Unlike a flag, or what a cache has looked up."""
    parts = [*ast.walk(value)]
    read = {each.id for each in parts if isinstance(each, ast.Name)} - _PURE
    looks_up = any(isinstance(each, ast.Attribute | ast.Subscript) for each in parts)
    return bool(read) and read <= arguments and not looks_up


def _path_of(target: ast.expr) -> tuple[str, ...]:
    """Up to its first subscript."""
    match target:
        case ast.Name(name):
            return (name,)
        case ast.Subscript(holder):
            return _path_of(holder)
        case ast.Attribute(holder, name) if path := _path_of(holder):
            is_indexed = any(isinstance(each, ast.Subscript) for each in ast.walk(holder))
            return path if is_indexed else (*path, name)
    return ()
