"""A sweep's folder: the list of its members, and one table of all their results."""

import itertools
import json
import logging
import math
import re
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

import msgspec
import xxhash

from lockstep.bundle.parameters import as_json, encoded
from lockstep.durable import replace_file
from lockstep.errors import LockstepError
from lockstep.output import folder, ownership, table

log = logging.getLogger(__name__)

SWEEP_FORMAT = 2
"""Format 1 is the same, without the kinds of values that JSON lacks."""
MEMBERS, TABLE = folder.SWEEP_MEMBERS, folder.SWEEP_TABLE
MEMBERS_MAX = 10_000

Parameters = dict[str, Any]
Values = Mapping[str, Any] | Sequence[Mapping[str, Any]]


class _Stored(msgspec.Struct):
    format: int
    members: list[Parameters]


def expand(values: Values) -> list[Parameters]:
    """Each member's `encoded` parameters. A dict gives every combination of its lists."""
    members: Iterable[Mapping[str, Any]]
    if isinstance(values, dict) and values:
        axes = [*map(_axis, values.values())]
        count = math.prod(map(len, axes))
    elif isinstance(values, list | tuple | dict) and all(isinstance(e, dict) and e for e in values):
        axes, count, members = [], len(values), list(values)
    else:
        raise LockstepError("a sweep's parameters are a dict of lists, or a list of dicts")
    if count > MEMBERS_MAX or (axes and not count):
        raise LockstepError(f"a sweep has 1 to {MEMBERS_MAX:,} members, not {count:,}")
    if axes:
        members = (dict(zip(values, each, strict=True)) for each in itertools.product(*axes))
    try:
        found = [{str(key): encoded(value) for key, value in each.items()} for each in members]
        as_json(found)
    except (TypeError, ValueError, RecursionError) as error:
        raise LockstepError(f"a sweep's parameters must be plain data: {error}") from None
    return found


def by_name(members: Iterable[Parameters]) -> dict[str, Parameters]:
    named: dict[str, Parameters] = {}
    for each in members:
        if named.setdefault(name := name_of(each), each) != each:
            raise LockstepError(f"two members differ only in their types, and would share {name}")
    return named


def name_of(parameters: Parameters) -> str:
    """Of a member's folder. The order of its parameters does not matter."""
    parameters = as_json(parameters)
    name = ",".join(f"{key}={value}" for key, value in sorted(parameters.items()))
    words = [*parameters, *(each for each in parameters.values() if isinstance(each, str))]
    is_plain = all(re.fullmatch(r"(?!True$|False$|None$)[A-Za-z_][\w.-]*", each) for each in words)
    if is_plain and re.fullmatch(r"[\w.,=+-]{1,120}", name, re.ASCII):
        return name
    digest = xxhash.xxh3_64_hexdigest(json.dumps(parameters, sort_keys=True).encode())
    return f"{re.sub(r'[^A-Za-z0-9=]+', '_', name)[:80]}-{digest}"


def read_members(out: Path) -> dict[str, Parameters]:
    return {name_of(each): each for each in _read(out).members}


def has_no_marks(out: Path) -> bool:
    """Whether only a release that did not mark its members has swept here."""
    return _read(out).format == 1


def _read(out: Path) -> _Stored:
    if not (path := out / MEMBERS).exists():
        return _Stored(SWEEP_FORMAT, [])
    try:
        stored = msgspec.json.decode(path.read_bytes(), type=_Stored)
    except msgspec.DecodeError as error:
        raise LockstepError(f"{path} is damaged: {error}") from None
    if stored.format > SWEEP_FORMAT:
        raise LockstepError(f"{path} has format {stored.format}, which needs a newer Lockstep")
    return stored


def add_members(out: Path, new: Mapping[str, Parameters]) -> None:
    stored = _Stored(SWEEP_FORMAT, [*(read_members(out) | dict(new)).values()])
    replace_file(out / MEMBERS, msgspec.json.format(msgspec.json.encode(stored)) + b"\n")


def write_table(out: Path) -> None:
    listed = read_members(out).items()
    members = {name: _cells(each) for name, each in listed if not ownership.is_renamed(out / name)}
    columns = table.Columns(["member", *itertools.chain(*members.values()), "step"])
    taken = columns.names.keys() - {"step"}

    def rows() -> Iterator[table.Row]:
        for name, cells in members.items():
            given = {"member": name} | cells
            for row in table.rows(out / name) if (out / name / folder.RESULTS).exists() else ():
                yield given | {f"result.{k}" if k in taken else k: each for k, each in row.items()}

    columns.widen(rows())
    if columns.left_out:
        log.warning("%s is full, so only the members' folders have %s", TABLE, columns.left_out)
    replace_file(out / TABLE, columns.text_of(rows()))


def _cells(parameters: Parameters) -> dict[str, Any]:
    cells = {}
    for key, value in as_json(parameters).items():
        column = f"parameter.{key}" if key in ("member", "step") else key
        cells[column] = json.dumps(value) if isinstance(value, list | dict) else value
    return cells


def _axis(values: Any) -> Sequence[Any]:
    several: Sequence[Any] = values
    is_array = getattr(values, "ndim", 0) > 0
    return several if is_array or isinstance(values, list | tuple | range) else [values]
