"""Finds the statements at the top of the user's files that a variable's first value depends on."""

import ast
import functools
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from pathlib import Path
from typing import NamedTuple, TypeGuard

from lockstep.apps.drivers.set_up import short

_FUNCTIONS = ast.FunctionDef | ast.AsyncFunctionDef
_MAIN_GUARD = "__name__ == '__main__'"
_TELLING = {"print", "debug", "info", "warning", "warn", "error"}
_NAMING = ("id", "attr", "name", "asname")


class Statement(NamedTuple):
    node: ast.stmt
    text: str  # Without the bodies of functions, and with the `if` or `for` that it is in.
    names: set[str]  # In that text.
    changes: set[str]
    calls: set[str]


def statements_in(file: str, driver: str) -> list[Statement]:
    """Without the body of the function called `driver`, which does not run while the file loads."""
    tree = ast.parse(Path(file).read_bytes())
    for node in [*ast.walk(tree)]:
        if isinstance(node, ast.FunctionDef) and node.name == driver:
            node.body = []
    return [each for each in _flattened(tree.body, []) if driver not in each.calls]


def origins_in(statements: list[Statement]) -> Callable[[str], str]:
    """For a variable, a digest that changes with any edit that may give it another first value."""
    bodies = _bodies_in(statements)
    touched = [each.names | _reached(each.calls, bodies)[1] for each in statements]

    @functools.cache
    def needs(at: int) -> tuple[list[str], set[str]]:
        each = statements[at]
        texts, names = _reached(each.names - {getattr(each.node, "name", "")}, bodies)
        return [each.text, *texts], names | each.names

    @functools.cache
    def digest_of(name: str) -> str:
        found, new = set[int](), {at for at, names in enumerate(touched) if name in names}
        while new:
            found |= new
            wanted = set[str]().union(*(needs(at)[1] for at in new))
            new = {at for at, each in enumerate(statements) if each.changes & wanted} - found
        return short(repr([needs(at)[0] for at in sorted(found)]), 0)

    return digest_of


def calls_among(statements: list[Statement]) -> list[Statement]:
    """Those that are there for what they do to a library, such as setting its seed."""
    calls = (e for e in statements if isinstance(e.node, ast.Expr) and e.calls)
    return [each for each in calls if "lockstep" not in each.names and not each.calls & _TELLING]


def texts_and_names(
    calls: list[Statement], statements: list[Statement]
) -> tuple[list[str], set[str]]:
    """Also of the own functions that they call."""
    texts, names = _reached(set[str]().union(*(e.calls for e in calls)), _bodies_in(statements))
    return [each.text for each in calls] + texts, names.union(*(each.names for each in calls))


def _bodies_in(statements: list[Statement]) -> dict[str, list[tuple[str, set[str]]]]:
    bodies = defaultdict[str, list[tuple[str, set[str]]]](list)
    for node in (each.node for each in statements):
        if _is_definition(node):
            bodies[node.name].append((ast.dump(node), _names_in(ast.walk(node))))
    return bodies


def _reached(
    first: set[str], bodies: Mapping[str, list[tuple[str, set[str]]]]
) -> tuple[list[str], set[str]]:
    """The texts of the own functions that those names lead to, and all names in them."""
    names, new = set[str](), first
    while new:
        names |= new
        new = {name for each in new for _, inner in bodies.get(each, ()) for name in inner} - names
    return [text for each in sorted(names) for text, _ in bodies.get(each, ())], names


def _flattened(body: list[ast.stmt], heads: list[ast.AST]) -> Iterator[Statement]:
    for node in body:
        if isinstance(node, ast.If) and ast.unparse(node.test) == _MAIN_GUARD:
            continue
        if not isinstance(node, ast.If | ast.For | ast.While | ast.With | ast.Try):
            yield _statement(node, heads)
            continue
        parts = [*ast.iter_child_nodes(node)]
        handlers = [each for each in parts if isinstance(each, ast.ExceptHandler)]
        inner = [each for each in parts if isinstance(each, ast.stmt)]
        own = [each for each in parts if each not in (*inner, *handlers)]
        yield from _flattened(inner + [e for each in handlers for e in each.body], heads + own)


def _statement(node: ast.stmt, heads: list[ast.AST]) -> Statement:
    nodes = [each for top in (*heads, node) for each in _run_at_once(top)]
    names = _names_in(nodes)
    stored = [each for each in nodes if isinstance(getattr(each, "ctx", None), ast.Store)]
    changes = _names_in(each for target in stored for each in ast.walk(target))
    if _is_definition(node):
        changes.add(node.name)
    elif not isinstance(node, ast.Assign | ast.AnnAssign):
        changes = names
    called = [each.func for each in nodes if isinstance(each, ast.Call)]
    called += getattr(node, "decorator_list", [])
    calls = _names_in(each for function in called for each in ast.walk(function))
    words = [(type(e).__name__, [v for _, v in ast.iter_fields(e) if _is_word(v)]) for e in nodes]
    return Statement(node, repr(words), names, changes, calls)


def _run_at_once(node: ast.AST) -> Iterator[ast.AST]:
    yield node
    for each in ast.iter_child_nodes(node):
        if not (isinstance(node, _FUNCTIONS) and each in node.body):
            yield from _run_at_once(each)


def _names_in(nodes: Iterable[ast.AST]) -> set[str]:
    """Also of attributes, which may be another module's variables."""
    fields = (getattr(each, field, None) for each in nodes for field in _NAMING)
    return {part for each in fields if isinstance(each, str) for part in each.split(".")}


def _is_definition(
    node: ast.AST,
) -> TypeGuard[ast.FunctionDef | ast.AsyncFunctionDef | ast.ClassDef]:
    return isinstance(node, _FUNCTIONS | ast.ClassDef)


def _is_word(value: object) -> bool:
    return not isinstance(value, ast.AST | list)
