"""Checks a run file's table against a typed description, with errors in the file's own terms."""

import difflib
import json
import re
import tomllib
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any, TypeVar

import msgspec
from msgspec import inspect

from lockstep.errors import ProgramError

T = TypeVar("T")


def read_toml(path: Path) -> dict[str, Any]:
    try:
        return tomllib.loads(text := path.read_text("utf-8-sig"))
    except UnicodeDecodeError:
        raise ProgramError(f"{path} is not valid TOML: save it as UTF-8") from None
    except tomllib.TOMLDecodeError as error:
        # Escaped, because the cause is often a curly quote or a space that does not break.
        number = re.search(r"at line (\d+)", str(error))
        line = text.split("\n")[int(number[1]) - 1][:200] if number else ""
        shown = "".join(each if " " <= each <= "~" else ascii(each)[1:-1] for each in line)
        raise ProgramError(f"{path} is not valid TOML: {error}\n    {shown}".rstrip()) from None


def read_settings(table: Mapping[str, Any], kind: type[T]) -> T:
    """`kind` is a `msgspec.Struct` with `forbid_unknown_fields=True`."""
    try:
        return msgspec.convert(table, kind)
    except msgspec.ValidationError as error:
        problem, _, where = str(error).partition(" - at `$.")
        place = f" in {where.rstrip('`')}" if where else ""
        if unknown := re.match(r"Object contains unknown field `(.*)`", problem):
            close = difflib.get_close_matches(unknown[1], {*_keys(inspect.type_info(kind))}, n=1)
            hint = f"; did you mean {close[0]!r}?" if close and close[0] != unknown[1] else ""
            problem = f"an unknown key {unknown[1]!r}{place}{hint}"
        elif missing := re.match(r"Object missing required field `(.*)`", problem):
            problem = f"no value for {missing[1]!r}{place}"
        else:
            problem = f"a wrong value{place}: {problem[0].lower()}{problem[1:]}"
            problem = problem.replace(" | null", "").replace("invalid enum value", "unknown value")
            if valid := [*_choices(inspect.type_info(kind), re.findall(r"\w+", where))]:
                problem += f"; it can be {', '.join(map(json.dumps, valid))}"
        raise ProgramError(f"the run file has {problem}") from None


def _choices(info: inspect.Type, path: list[str]) -> Iterator[object]:
    """The values of the key at the end of `path`, if they can be listed."""
    if isinstance(info, inspect.UnionType):
        for each in info.types:
            yield from _choices(each, path)
    elif isinstance(info, inspect.CollectionType):
        yield from _choices(info.item_type, path[1:])
    elif isinstance(info, inspect.StructType) and path:
        for field in info.fields:
            if field.encode_name == path[0]:
                yield from _choices(field.type, path[1:])
    elif isinstance(info, inspect.LiteralType) and not path:
        yield from info.values
    elif isinstance(info, inspect.EnumType) and not path:
        yield from (each.value for each in info.cls)


def _keys(info: inspect.Type) -> Iterator[str]:
    if isinstance(info, inspect.StructType):
        for field in info.fields:
            yield field.encode_name
            yield from _keys(field.type)
    elif isinstance(info, inspect.UnionType):
        for each in info.types:
            yield from _keys(each)
    elif isinstance(info, inspect.CollectionType):
        yield from _keys(info.item_type)
