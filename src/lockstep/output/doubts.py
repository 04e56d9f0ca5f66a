"""Names in an output folder the steps that a node which computes wrong numbers may have spoilt."""

import logging
from pathlib import Path

import msgspec

from lockstep import durable
from lockstep.errors import LockstepError
from lockstep.protocol.doubts import Doubt
from lockstep.protocol.record import RunRecord

DOUBTS = "steps-in-doubt.json"

log = logging.getLogger(__name__)


def read(out: Path) -> list[Doubt]:
    return [doubt for each in _by_run(out).values() for doubt in each]


def note(out: Path, record: RunRecord) -> None:
    """The doubts of the runs from which this one went on stay."""
    by_run, doubts = _by_run(out), record.steps_in_doubt
    if doubts and (known := by_run.get(record.id, [])) != doubts:
        for doubt in (each for each in doubts if each not in known):
            log.warning("%s", doubt)
        text = msgspec.json.format(msgspec.json.encode(by_run | {record.id: doubts}))
        durable.replace_file(out / DOUBTS, text + b"\n")


def _by_run(out: Path) -> dict[str, list[Doubt]]:
    try:
        return msgspec.json.decode((out / DOUBTS).read_bytes(), type=dict[str, list[Doubt]])
    except FileNotFoundError:
        return {}
    except msgspec.DecodeError as error:
        raise LockstepError(f"{out / DOUBTS} is damaged: remove it, and fetch again") from error
