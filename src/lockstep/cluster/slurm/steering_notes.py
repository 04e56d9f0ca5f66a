"""Brings the steering that a job's cluster has confirmed into the output folder.

The leader confirms a change only once it has written it to the shared state folder, so that does
not depend on the job's own process, or on who has asked.

    STATE/steering/RUN.COUNT    a `SteeringNote` with the run's first COUNT changes

Whoever takes the notes removes their folder, after which that cluster can confirm no more.
"""

import errno
from pathlib import Path

import msgspec

from lockstep import durable
from lockstep.cluster.slurm.starts import TAKEOVER
from lockstep.errors import LockstepError, check_format
from lockstep.output import folder, steering
from lockstep.protocol.steering import NOTE_FORMAT, SteeringNote

FOLDER = "steering"


def invite(state: Path) -> None:
    """For a cluster whose run has the output folder."""
    (state / FOLDER).mkdir(parents=True, exist_ok=True)
    for each in (state, state.parent):
        durable.sync(each)


def take(jobs: Path, out: Path) -> None:
    """Those of every start, and of its takeover. `out` is the job's `own_path`."""
    for notes in [*jobs.glob(f"*/{FOLDER}"), *jobs.glob(f"*/{TAKEOVER}/{FOLDER}")]:
        while notes.exists():
            paths = [*notes.iterdir()]
            if whole := [_read(path) for path in paths if not path.name.startswith(".")]:
                _enter(max(whole, key=lambda note: len(note.steering)), out)
            out.lstat()  # A job that has been fenced off must leave the next one's notes alone.
            for path in paths:
                path.unlink(missing_ok=True)
            _remove_if_empty(notes)


def _enter(note: SteeringNote, out: Path) -> None:
    owner = folder.read_provenance(out)
    if owner is None or owner.run != note.run:
        return  # The user has removed or replaced the run's folder.
    if steering.has_more(out, note.steering):
        if steering.begins_with(out, note.steering):
            return
        steering.set_aside(out)
    steering.write(out, note.steering, racing=True)


def _read(path: Path) -> SteeringNote:
    try:
        note = msgspec.json.decode(path.read_bytes(), type=SteeringNote)
    except msgspec.DecodeError as error:
        raise LockstepError(
            f"{path} is damaged ({error}): delete that file, and check the run's {steering.NAME}"
        ) from None
    check_format(max(note.format, NOTE_FORMAT), NOTE_FORMAT, path)
    return note


def _remove_if_empty(notes: Path) -> None:
    try:
        notes.rmdir()
    except OSError as error:
        # The cluster of a job that was cut off may live on, and have written another.
        if error.errno not in (errno.ENOTEMPTY, errno.EEXIST):
            raise
