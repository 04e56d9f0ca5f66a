"""LAMMPS's formulas, as far as they are arithmetic on what `md` publishes."""

import ast
import math
import operator
from collections.abc import Callable, Iterator, Mapping
from typing import Any

import numpy as np

from lockstep import ProgramError
from lockstep.apps.lammps.spread.plan import Formula

AFTER = "after"
"""An operator: the value that a formula had when the run of that number ended."""

Values = Mapping[str, Any]
Lookup = Callable[[str, list[str]], Formula]
"""Gives a name's formula. The list has a function's arguments, or a vector's index."""

_SIGNS = {ast.Add: "+", ast.Sub: "-", ast.Mult: "*", ast.Div: "/", ast.Pow: "^"}
COMPARISONS = {
    ast.Lt: "<",
    ast.LtE: "<=",
    ast.Gt: ">",
    ast.GtE: ">=",
    ast.Eq: "==",
    ast.NotEq: "!=",
}


def _each(function: Callable[..., float]) -> Callable[..., Any]:
    """NumPy's own functions round otherwise on other processors."""
    on_arrays = np.vectorize(function, [float])
    return lambda *x: on_arrays(*x) if any(map(np.ndim, x)) else function(*x)


_FUNCTIONS = {
    **{name: _each(getattr(math, name)) for name in ("exp", "sin", "cos", "tan", "atan")},
    "ln": _each(math.log),
    "log": _each(math.log10),
    "sqrt": np.sqrt,
    "abs": np.abs,
    "floor": np.floor,
    "ceil": np.ceil,
}
_OPERATORS: dict[str, Any] = {
    "+": operator.add,
    "-": operator.sub,
    "*": operator.mul,
    "/": operator.truediv,
    "^": lambda a, b: a * a if np.ndim(b) == 0 and b == 2 else _each(math.pow)(a, b),
    "max": np.maximum,
    "row": lambda *columns: np.column_stack(columns),
    "<": np.less,
    "<=": np.less_equal,
    ">": np.greater,
    ">=": np.greater_equal,
    "==": np.equal,
    "!=": np.not_equal,
    **_FUNCTIONS,
}


class Unknown(Exception):
    """Names what `md` does not compute."""


def parse(text: str, lookup: Lookup) -> Formula:
    def convert(node: ast.expr) -> Formula:
        match node:
            case ast.Constant(int(number) | float(number)):
                return float(number)
            # LAMMPS reads -a^b as (-a)^b and a^b^c as (a^b)^c, and Python the other way.
            case ast.UnaryOp(_, ast.BinOp(op=ast.Pow())):
                pass
            case ast.BinOp(_, ast.Pow(), ast.BinOp(op=ast.Pow())):
                pass
            case ast.UnaryOp(ast.USub(), operand):
                return ["*", -1.0, convert(operand)]
            case ast.BinOp(left, sign, right) if type(sign) in _SIGNS:
                return [_SIGNS[type(sign)], convert(left), convert(right)]
            case ast.Compare(left, [sign], [right]) if type(sign) in COMPARISONS:
                return ["*", [COMPARISONS[type(sign)], convert(left), convert(right)], 1.0]
            case ast.Call(ast.Name(name), [argument]) if name in _FUNCTIONS:
                return [name, convert(argument)]
            case ast.Call(ast.Name(name), arguments) if arguments:
                return lookup(name, [*map(ast.unparse, arguments)])
            case ast.Subscript(ast.Name(name), ast.Constant(int(index))):
                return lookup(name, [str(index)])
            case ast.Name(name):
                return lookup(name, [])
        raise Unknown(ast.unparse(node).replace("**", "^"))

    try:
        return convert(ast.parse(text.strip().replace("^", "**"), mode="eval").body)
    except (SyntaxError, RecursionError):
        raise Unknown(text) from None


def evaluate(formula: Formula, values: Values, ends: Mapping[int, Values]) -> Any:
    match formula:
        case str():
            found: Any = values
            for key in formula.split("."):
                found = found[key]
            return found
        case [name, run, inner] if name == AFTER:
            return evaluate(inner, ends[run], ends)
        case [name, *operands]:
            numbers = [evaluate(each, values, ends) for each in operands]
            # LAMMPS has only doubles, in which a product of ids does not wrap around.
            numbers = [np.asarray(each, float) if np.ndim(each) else each for each in numbers]
            try:
                with np.errstate(divide="raise", invalid="raise"):
                    result = _OPERATORS[name](*numbers)
                return result.item() if isinstance(result, np.generic) else result
            except (ArithmeticError, ValueError):
                raise ProgramError(
                    f"a formula of the script has no value at timestep {values.get('timestep')}: "
                    f"it takes {name} of {' and '.join(map(str, numbers))}"
                ) from None
    return formula


def magnitude(formula: Formula, floor: Callable[[str], float]) -> Formula:
    """What its rounding errors are relative to: no terms cancel, and names have a `floor`."""
    match formula:
        case str():
            return ["+", ["abs", formula], floor(formula)]
        case [name, run, inner] if name == AFTER:
            return [AFTER, run, magnitude(inner, floor)]
        case ["+" | "-" | "*" as sign, a, b]:
            return [sign.replace("-", "+"), magnitude(a, floor), magnitude(b, floor)]
        case ["/", a, b]:
            return ["/", ["*", magnitude(a, floor), magnitude(b, floor)], ["*", b, b]]
        case list():
            return ["+", ["abs", formula], max(map(floor, names_in(formula)))]
    return abs(formula)


def parts(formula: Formula) -> Iterator[Formula]:
    yield formula
    if isinstance(formula, list):
        for each in formula[1:]:
            yield from parts(each)


def averages_in(*formulas: Formula) -> set[str]:
    """The ids of the `fix ave/time` whose results they take in the present run."""
    found: set[str] = set()
    for each in formulas:
        if isinstance(each, str) and each.startswith("averaged."):
            found.add(each.split(".")[1])
        elif isinstance(each, list) and each[0] != AFTER:
            found |= averages_in(*each[1:])
    return found


def names_in(*formulas: Formula) -> set[str]:
    return {part for each in formulas for part in parts(each) if isinstance(part, str)}
