"""Names in an output folder the steps that a node which computes wrong numbers may have spoilt."""

import logging
import os
from collections.abc import Iterable, Sequence
from contextlib import suppress
from pathlib import Path

import msgspec

from lockstep import durable
from lockstep.errors import LockstepError, RunFailed
from lockstep.output import folder, linked_files
from lockstep.protocol.doubts import Doubt, spoilt, through
from lockstep.protocol.record import RunRecord

DOUBTS = "steps-in-doubt.json"
_INPUTS = "inputs"  # In place of a run.
_PATH_CHARS_MAX = 300  # It goes into the run's record.
_MADE_OF_STEPS = (*folder.FILE_FOLDERS, folder.WHOLE, folder.WRITTEN)

log = logging.getLogger(__name__)


def read(out: Path) -> list[Doubt]:
    return [*dict.fromkeys(doubt for each in _by_run(out).values() for doubt in each)]


def require_none(out: Path, step: int | None = None) -> None:
    """With a `step`, only the doubts about the state after it count."""
    if error := spoilt(read(out) if step is None else through(read(out), step)):
        raise RunFailed(error)


def require_none_in(path: Path) -> None:
    """For a snapshot or any other file, which may lie outside any output folder."""
    if error := spoilt(_of_file(path)):
        raise RunFailed(error)


def inherited(paths: Iterable[Path]) -> tuple[Doubt, ...]:
    """What a run gets from the files that its program has read as it loaded."""
    for path in sorted(paths):
        for doubt in _of_file(path):
            return (Doubt((), doubt.task, False, 0, made_of=str(path)[-_PATH_CHARS_MAX:]),)
    return ()


def _of_file(path: Path) -> Sequence[Doubt]:
    for place in dict.fromkeys([path.absolute(), path.resolve()]):
        homes = [(out, place.relative_to(out).parts[0]) for out in place.parents]
        with suppress(OSError):  # Any of the folders of files may be a link to here.
            homes += [(out, folder.SNAPSHOTS) for out in linked_files.owners(place.parent)]
        for out, name in homes:
            if name in _MADE_OF_STEPS and os.path.isfile(out / DOUBTS):  # noqa: PTH113
                step = folder.STEP_OF_FILE.fullmatch(place.name)
                if step and name in folder.FILE_FOLDERS:
                    return through(read(out), int(step[1]))
                return read(out)
    return ()


def inherit(out: Path, found: Sequence[Doubt]) -> None:
    """For a run that has no record, or whose cluster is not started."""
    if found and not any(each.made_of for each in read(out)):
        _write(out, _by_run(out) | {_INPUTS: [*found]})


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
