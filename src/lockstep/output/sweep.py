"""A sweep's folder: the list of its members, and one table of all their results."""

import csv
import itertools
import json
import math
import re
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

import msgspec
import xxhash

from lockstep.durable import replace_file
from lockstep.errors import LockstepError
from lockstep.output import folder, table

SWEEP_FORMAT = 1
MEMBERS, TABLE = "sweep.json", "sweep.csv"
MEMBERS_MAX = 10_000

Parameters = dict[str, Any]
Values = Mapping[str, Any] | Sequence[Mapping[str, Any]]


class _Stored(msgspec.Struct):
    format: int
    members: list[Parameters]


def expand(values: Values) -> list[Parameters]:
    """A dict gives every combination of its lists. A list has each member's parameters."""
    try:
        plain = json.loads(json.dumps(values, allow_nan=False, default=_plain))
    except (TypeError, ValueError) as error:
        raise LockstepError(f"a sweep's parameters must be plain data: {error}") from None
    axes = {}
    if isinstance(plain, dict):
        axes = {key: each if isinstance(each, list) else [each] for key, each in plain.items()}
    elif not (isinstance(plain, list) and all(isinstance(e, dict) and e for e in plain)):
        raise LockstepError("a sweep's parameters are a dict of lists, or a list of dicts")
    count = math.prod(map(len, axes.values())) if axes else len(plain)
    if count > MEMBERS_MAX or (axes and not count):
        raise LockstepError(f"a sweep has 1 to {MEMBERS_MAX:,} members, not {count:,}")
    if not axes:
        return list(plain)
    return [dict(zip(axes, each, strict=True)) for each in itertools.product(*axes.values())]


def name_of(parameters: Parameters) -> str:
    """Of a member's folder. The order of its parameters does not matter."""
    name = ",".join(f"{key}={value}" for key, value in sorted(parameters.items()))
    words = [*parameters, *(each for each in parameters.values() if isinstance(each, str))]
    is_plain = all(re.fullmatch(r"(?!True$|False$|None$)[A-Za-z_][\w.-]*", each) for each in words)
    if is_plain and re.fullmatch(r"[\w.,=+-]{1,120}", name, re.ASCII):
        return name
    digest = xxhash.xxh3_64_hexdigest(json.dumps(parameters, sort_keys=True).encode())
    return f"{re.sub(r'[^A-Za-z0-9=]+', '_', name)[:80]}-{digest}"


def read_members(out: Path) -> dict[str, Parameters]:
    if not (path := out / MEMBERS).exists():
        return {}
    try:
        stored = msgspec.json.decode(path.read_bytes(), type=_Stored)
    except msgspec.DecodeError as error:
        raise LockstepError(f"{path} is damaged: {error}") from None
    if stored.format != SWEEP_FORMAT:
        raise LockstepError(f"{path} has format {stored.format}, which needs a newer Lockstep")
    return {name_of(each): each for each in stored.members}


def add_members(out: Path, new: Mapping[str, Parameters]) -> None:
    stored = _Stored(SWEEP_FORMAT, [*(read_members(out) | dict(new)).values()])
    replace_file(out / MEMBERS, msgspec.json.format(msgspec.json.encode(stored)) + b"\n")


def write_table(out: Path) -> None:
    members = read_members(out)
    columns = dict.fromkeys(["member", *itertools.chain(*members.values()), "step"])
    taken = columns.keys() - {"step"}

    def rows() -> Iterator[table.Row]:
        for name, parameters in members.items():
            given = {"member": name} | {key: _flat(each) for key, each in parameters.items()}
            for row in table.rows(out / name) if (out / name / folder.RESULTS).exists() else ():
                yield given | {"result." * (key in taken) + key: each for key, each in row.items()}

    for row in rows():
        if len(columns) < table.COLUMNS_MAX:
            columns |= dict.fromkeys(row)
    with (draft := out / folder.HIDDEN / TABLE).open("w", encoding="utf-8", newline="") as file:
        lines = itertools.chain([columns], (map(row.get, columns) for row in rows()))
        csv.writer(file).writerows(map(table.cell, line) for line in lines)
    draft.replace(out / TABLE)


def _flat(value: Any) -> Any:
    return json.dumps(value) if isinstance(value, list | dict) else value


def _plain(value: Any) -> Any:
    if hasattr(value, "tolist"):
        return value.tolist()
    if isinstance(value, range):
        return list(value[: MEMBERS_MAX + 1])
    raise TypeError(f"they hold a {type(value).__name__}")
