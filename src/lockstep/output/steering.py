"""steering.json: how a run was steered, for people and for a rerun."""

import itertools
import json
import logging
import os
import re
from pathlib import Path
from typing import Any

import msgspec

from lockstep import durable
from lockstep.errors import LockstepError
from lockstep.output import folder
from lockstep.protocol.steering import Change, Steering, flaw

NAME = "steering.json"
_INFINITY = re.compile(
    r'("(?:\\.|[^"\\])*")|Infinity'
)  # Outside of texts. JSON has no word for it.

log = logging.getLogger(__name__)


class _Entry(msgspec.Struct, forbid_unknown_fields=True):
    from_step: int
    settings: dict[str, Any]
    overrides_to: int = 0


def write(out: Path, steering: Steering, racing: bool = False) -> None:
    """One who does not hold the folder is `racing` with the one who does."""
    if steering:
        entries = [
            {"from_step": each.step, "settings": parse(each.settings)}
            | ({"overrides_to": each.overrides_to} if each.overrides_to else {})
            for each in steering
        ]
        written = json.dumps(entries, indent=2, ensure_ascii=False)
        text = _INFINITY.sub(lambda found: found[1] or "1e999", written).encode() + b"\n"
        durable.replace_file(out / NAME, text, racing=racing)
    else:
        (out / NAME).unlink(missing_ok=True)


def parse(text: str) -> Any:
    """Infinity leaves a range open, but NaN is no setting."""

    def constant(name: str) -> float:
        if name == "NaN":
            raise ValueError("it holds NaN")
        return float(name)

    return json.loads(text, parse_constant=constant)


def in_folder(out: Path) -> Steering:
    return read(out / NAME) if (out / NAME).exists() else ()


def has_more(out: Path, steering: Steering) -> bool:
    """Whether to write `steering` would lose anything that the folder's file says."""
    try:
        written = in_folder(out)
    except LockstepError:
        return True
    return steering[: len(written)] != written


def begins_with(out: Path, steering: Steering) -> bool:
    """Whether the folder's file has these changes, and perhaps later ones. It must be readable."""
    return in_folder(out)[: len(steering)] == steering


def set_aside(out: Path) -> None:
    """For a file that `has_more` than its run: the user's own, or that of an earlier run."""
    (home := out / folder.SUPERSEDED).mkdir(exist_ok=True)
    names = (home / f"steering-{number}.json" for number in itertools.count(1))
    target = next(name for name in names if not name.exists())
    durable.replace_file(target, (out / NAME).read_bytes(), racing=True)
    durable.sync(out)
    log.warning("The run is not steered as %s said. That file is now %s", out / NAME, target)


def read(path: str | os.PathLike[str] | None) -> Steering:
    if path is None:
        return ()
    try:
        entries = msgspec.convert(parse(Path(path).read_text("utf-8-sig")), list[_Entry])
    except (OSError, ValueError, RecursionError, msgspec.ValidationError) as error:
        raise LockstepError(f"{path} cannot be read as a run's {NAME}: {error}") from None
    steering = tuple(
        Change(each.from_step, json.dumps(each.settings, separators=(",", ":")), each.overrides_to)
        for each in entries
    )
    if problem := flaw(steering):
        raise LockstepError(f"{path}: {problem}")
    return steering
