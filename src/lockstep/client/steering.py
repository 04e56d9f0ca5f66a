"""Checks changes of a run's analysis with its program, before the run is given them."""

import contextlib
import json
import logging
import os
import sys
import tempfile
import zipfile
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any

from msgspec import structs

from lockstep.client import seeded
from lockstep.client.leader import Leader
from lockstep.client.packing import Packed
from lockstep.errors import LockstepError
from lockstep.protocol.client import Cancel, Steer
from lockstep.protocol.record import RunRecord, RunSpec
from lockstep.protocol.result import Result
from lockstep.protocol.steering import Change, Steering, flaw, in_force

log = logging.getLogger(__name__)


def change_of(step: int, settings: Mapping[str, Any]) -> Change:
    if not (isinstance(settings, Mapping) and settings):
        raise LockstepError("name at least one setting to change, in a dict")
    try:
        text = json.dumps(dict(settings), allow_nan=False, separators=(",", ":"), default=_plain)
    except (TypeError, ValueError) as error:
        raise LockstepError(f"a setting cannot be recorded: {error}") from None
    return Change(step, text)


def check(packed: Packed, steering: Steering, first: int = 0) -> None:
    """Raises unless the program honours the settings of every step from `first` on.

    A child process loads it from its bundle, as the nodes do.
    """
    if problem := flaw(steering):
        raise LockstepError(problem)
    if tables := tables_from(steering, first):
        with tempfile.TemporaryDirectory(prefix="lockstep-steering-") as scratch:
            with zipfile.ZipFile(packed.file) as archive:
                archive.extractall(scratch)
            list(seeded.results(_ask_program, (Path(scratch), tables)))


def going_on(spec: RunSpec, old: RunSpec, published: int) -> RunSpec:
    """For a run from a checkpoint. Steering that it is given may go beyond the checkpoint's."""
    is_known = old.steering[: len(spec.steering)] == spec.steering
    steering = old.steering if is_known else spec.steering
    past = [[each for each in one if each.step <= published] for one in (steering, old.steering)]
    if past[0] != past[1]:
        raise LockstepError(f"the run was steered otherwise up to step {published}")
    return structs.replace(spec.after(old), steering=steering)


def extend(leader: Leader, record: RunRecord, packed: Packed, wanted: Steering) -> None:
    """Before a run is resumed with `packed`: gives it those of the `wanted` changes it lacks."""
    known = record.spec.steering
    if wanted[: len(known)] != known[: len(wanted)]:
        raise LockstepError("the run was steered otherwise: add to its own steering.json")
    check(packed, max(known, wanted, key=len), record.published + 1)
    for after, change in enumerate(wanted[len(known) :], len(known)):
        leader.ask(Cancel(record.id, to_change=True))
        leader.ask(Steer(record.id, change, record.spec.bundle, after))


def warn_of_steering(record: RunRecord) -> None:
    if table := in_force(record.spec.steering, record.published + 1):
        log.warning("The run was steered, so these settings override its program's: %s", table)


def tables_from(steering: Steering, first: int) -> list[str]:
    steps = sorted({max(each.step, first) for each in steering})
    return [*filter(None, dict.fromkeys(in_force(steering, step) for step in steps))]


def _ask_program(question: tuple[Path, list[str]]) -> Iterable[Result]:
    from lockstep.bundle import bundle  # It imports NumPy.

    folder, tables = question
    os.chdir(bundle.entry_of(folder).parent)
    with contextlib.redirect_stdout(sys.stderr):
        program = bundle.load(folder)
        with bundle.users_errors():
            program.require_steerable(tables)
    return ()


def _plain(value: Any) -> Any:
    if not hasattr(value, "tolist"):
        raise TypeError(f"it holds a {type(value).__name__}")
    return value.tolist()
