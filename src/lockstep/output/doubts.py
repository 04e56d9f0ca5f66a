"""Names in an output folder the steps that a node which computes wrong numbers may have spoilt."""

import logging
from pathlib import Path

import msgspec

from lockstep import durable
from lockstep.errors import LockstepError, RunFailed
from lockstep.output.folder import SNAPSHOTS
from lockstep.protocol.doubts import Doubt, spoilt, through
from lockstep.protocol.record import RunRecord

DOUBTS = "steps-in-doubt.json"

log = logging.getLogger(__name__)


def read(out: Path) -> list[Doubt]:
    return [*dict.fromkeys(doubt for each in _by_run(out).values() for doubt in each)]


def require_none(out: Path, step: int | None = None) -> None:
    """With a `step`, only the doubts about the state after it count."""
    if error := spoilt(read(out) if step is None else through(read(out), step)):
        raise RunFailed(error)


def require_none_in(snapshot: Path, step: int) -> None:
    """For a snapshot's file, which may lie outside any output folder."""
    if (snapshots := snapshot.absolute().parent).name == SNAPSHOTS:
        require_none(snapshots.parent, step)


def note(out: Path, record: RunRecord) -> None:
    """The doubts of the runs from which this one went on stay."""
    by_run, doubts = _by_run(out), record.steps_in_doubt
    if doubts and (known := by_run.get(record.id, [])) != doubts:
        for doubt in (each for each in doubts if each not in known):
            log.warning("%s", doubt)
        _write(out, by_run | {record.id: doubts})


def move(out: Path, target: Path, first: int) -> None:
    """For when the steps from `first` on go to another folder. It may be repeated."""
    by_run = _by_run(out)
    if not (target / DOUBTS).exists():
        _write(target, by_run)
    _write(out, {run: left for run, its in by_run.items() if (left := [*through(its, first - 1)])})


def _write(out: Path, by_run: dict[str, list[Doubt]]) -> None:
    if by_run:
        durable.replace_file(out / DOUBTS, msgspec.json.format(msgspec.json.encode(by_run)) + b"\n")
    else:
        (out / DOUBTS).unlink(missing_ok=True)


def _by_run(out: Path) -> dict[str, list[Doubt]]:
    try:
        return msgspec.json.decode((out / DOUBTS).read_bytes(), type=dict[str, list[Doubt]])
    except FileNotFoundError:
        return {}
    except msgspec.DecodeError as error:
        raise LockstepError(f"{out / DOUBTS} is damaged: remove it, and fetch again") from error
