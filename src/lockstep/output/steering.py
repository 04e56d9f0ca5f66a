"""steering.json: how a run was steered, for people and for a rerun."""

import json
import os
from pathlib import Path
from typing import Any

import msgspec

from lockstep.durable import replace_file
from lockstep.errors import LockstepError
from lockstep.protocol.steering import Change, Steering, flaw

NAME = "steering.json"


class _Entry(msgspec.Struct, forbid_unknown_fields=True):
    from_step: int
    settings: dict[str, Any]


def write(out: Path, steering: Steering, racing: bool = False) -> None:
    """One who does not hold the folder is `racing` with the one who does."""
    if steering:
        entries = [_Entry(each.step, json.loads(each.settings)) for each in steering]
        text = msgspec.json.format(msgspec.json.encode(entries)) + b"\n"
        replace_file(out / NAME, text, racing=racing)
    else:
        (out / NAME).unlink(missing_ok=True)


def read(path: str | os.PathLike[str] | None) -> Steering:
    if path is None:
        return ()
    try:
        entries = msgspec.json.decode(Path(path).read_bytes(), type=list[_Entry])
    except (OSError, msgspec.DecodeError) as error:
        raise LockstepError(f"{path} cannot be read as a run's {NAME}: {error}") from None
    steering = tuple(
        Change(each.from_step, json.dumps(each.settings, separators=(",", ":"))) for each in entries
    )
    if problem := flaw(steering):
        raise LockstepError(f"{path}: {problem}")
    return steering
