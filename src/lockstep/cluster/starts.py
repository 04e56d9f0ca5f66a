"""What each start of a batch job notes in its state folder, for the starts that come after it."""

import itertools
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import msgspec
from msgspec import Struct, structs

from lockstep import durable
from lockstep.cluster import launch_record
from lockstep.cluster.hosts import read_share
from lockstep.cluster.left_data import LeftData
from lockstep.errors import LockstepError, check_format

NOTE_FORMAT = 1
_NOTE = "job.json"


class Note(Struct, frozen=True, kw_only=True):
    format: int = NOTE_FORMAT
    jobs: str  # The folder that the state folder was made in. A copy of it owns no host's data.
    run: str = ""
    holders: tuple[str, ...] = ()  # They may have steps of the run that no checkpoint has.
    asked_for: str = ""  # The job for which Slurm was asked for those hosts.


@dataclass
class State:
    """The state folder of one start."""

    path: Path
    note: Note

    @classmethod
    def make(cls, path: Path) -> "State":
        if path.exists():  # Slurm uses its ids again, and one allocation can run several jobs.
            names = (path.with_name(f"{path.name}-{number}") for number in itertools.count(1))
            path.rename(next(name for name in names if not name.exists()))
        path.mkdir(mode=0o700)
        (state := cls(path, Note(jobs=str(path.parent)))).change()
        return state

    def change(self, **fields: object) -> None:
        self.note = structs.replace(self.note, **fields)
        durable.replace_file(self.path / _NOTE, msgspec.json.encode(self.note))

    def hold(self, holders: Iterable[str]) -> None:
        self.change(holders=tuple(sorted(holders)))


def earlier(jobs: Path) -> list[State]:
    states = [State(path, _read(path)) for path in sorted(filter(Path.is_dir, jobs.iterdir()))]
    return [state for state in states if not _is_copy(state)]


def of_run(jobs: Path, run: str) -> State | None:
    return next((state for state in earlier(jobs) if run and state.note.run == run), None)


def note_old_release(jobs: Path, run: str, only_if_killed: bool) -> None:
    """Releases before 0.4.0 wrote no notes. Their last start is taken to have the run."""
    old = [each for each in earlier(jobs) if not (each.path / _NOTE).exists()]
    old = [each for each in old if (each.path / "hosts").is_dir()]
    if old and not of_run(jobs, run):
        last = max(old, key=lambda each: (each.path / "hosts").stat().st_mtime)
        if not only_if_killed or (last.path / launch_record.FILE).exists():
            holders = sorted(path.stem for path in last.path.glob("hosts/*.json"))
            last.change(run=run, holders=tuple(holders))


def chose_hosts(jobs: Path, job: str) -> bool:
    """Whether the job's wish for certain hosts is Lockstep's, and not its user's."""
    return any(state.note.asked_for == job for state in earlier(jobs))


def left_data(jobs: Path, run: str) -> LeftData:
    """Where to look on each host. Their `$TMPDIR` may not have been this start's."""
    shares = []
    for state in earlier(jobs):
        for hosts in (state.path / "hosts", state.path / "takeover" / "hosts"):
            for path in hosts.glob("*.json"):
                with suppress(LockstepError):  # Cut short by a power loss.
                    shares.append(read_share(path.read_bytes()))
                    break
    return LeftData(sorted({each.data for each in shares}), [each.cluster for each in shares], run)


def _read(state: Path) -> Note:
    try:
        note = msgspec.json.decode((state / _NOTE).read_bytes(), type=Note)
    except FileNotFoundError:
        return Note(jobs=str(state.parent))
    except msgspec.DecodeError as error:
        raise LockstepError(f"{state / _NOTE} is damaged ({error}): delete that file") from None
    check_format(note.format, NOTE_FORMAT, state)
    return note


def _is_copy(state: State) -> bool:
    original = Path(state.note.jobs) / state.path.name
    return original.exists() and not original.samefile(state.path)
