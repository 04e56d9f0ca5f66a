"""What each start of a batch job notes in its state folder, for the starts that come after it."""

import itertools
import os
from collections.abc import Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

import msgspec
from msgspec import Struct, structs

from lockstep import durable
from lockstep.cluster import launch_record
from lockstep.cluster.hosts.hosts import Share, read_share
from lockstep.cluster.hosts.left_data import LeftData
from lockstep.cluster.slurm import attempts
from lockstep.errors import LockstepError, check_format
from lockstep.protocol.record import RunRecord

NOTE_FORMAT = 1
SAVED_FORMAT = 1
TAKEOVER = "takeover"
_NOTE = "job.json"
_SAVED = "saved.json"
_INODE = "inode"  # Of the state folder. A rename keeps it, and a copy has another.


class Note(Struct, frozen=True, kw_only=True):
    format: int = NOTE_FORMAT
    jobs: str  # The folder that the state folder was made in. A copy of it owns no host's data.
    run: str = ""
    holders: tuple[str, ...] = ()  # They may have steps of the run that no checkpoint has.
    needs: str = ""  # What the job asked of each host, which those therefore have.
    asked_for: str = ""  # The job for which Slurm was asked for those hosts.
    owes_snapshot: bool = False  # The folder had every line, but not the run's last snapshot.
    failed_at: int = -1  # The step whose result failed the run, if this start has reported that.


class Seen(Struct, frozen=True, kw_only=True):
    """How far a job saw its run get. The other hosts may go on when the `first_host` fails."""

    format: int = SAVED_FORMAT
    first_host: str = ""
    attempt: int = 0
    snapshots: dict[int, str] = {}  # By step: the digests of the last ones that were saved.


T = TypeVar("T", Note, Seen)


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
        durable.replace_file(path / _INODE, _inode(path))
        (state := cls(path, Note(jobs=str(path.parent)))).change()
        return state

    def change(self, **fields: object) -> None:
        self.note = structs.replace(self.note, **fields)
        durable.replace_file(self.path / _NOTE, msgspec.json.encode(self.note))

    def hold(self, holders: Iterable[str]) -> None:
        self.change(holders=tuple(sorted(holders)))

    def seen(self) -> Seen:
        """With the attempts that only the hosts have seen, also in later jobs' takeovers."""
        seen, takeovers = self._seen_by_jobs(), self.path.parent.glob(f"*/{TAKEOVER}")
        attempt = attempts.last([self.path, *takeovers], self.note.run)
        return structs.replace(seen, attempt=max(seen.attempt, attempt))

    def _seen_by_jobs(self) -> Seen:
        return _load(self.path / _SAVED, Seen(), SAVED_FORMAT)

    def note_progress(self, record: RunRecord) -> None:
        """What is noted of a step stays, since a takeover's disks may be out of date."""
        before, live = self._seen_by_jobs(), {each.step: each.digest.hex() for each in record.live}
        kept = {
            step: each for step, each in before.snapshots.items() if step >= min(live, default=0)
        }
        now = Seen(
            first_host=os.environ.get("SLURMD_NODENAME", ""),
            attempt=max(before.attempt, record.attempt),
            snapshots=live | kept,
        )
        if now != before:
            durable.replace_file(self.path / _SAVED, msgspec.json.encode(now))


def earlier(jobs: Path) -> list[State]:
    return [state for state in _all(jobs) if not _is_copy(state)]


def have_made(jobs: Path, run: str) -> bool:
    """Whether these starts have, or those of which they are a copy."""
    return any(state.note.run == run for state in _all(jobs))


def require_known_owner(jobs: Path, run: str) -> None:
    """A move to another file system looks just like a copy whose original has been renamed."""
    for state in _all(jobs):
        note = state.note
        is_open = run and note.run == run and (note.holders or note.owes_snapshot)
        if is_open and _is_copy(state) and not _original(state).exists():
            raise LockstepError(
                f"{jobs} is a copy of {note.jobs}, which is no longer there, and only one of them "
                f"can take over the saved steps on the hosts. If no other copy is to go on, delete "
                f"{state.path / _INODE}. Otherwise add --give-up-copies, which leaves those steps "
                "alone and goes on from the newest checkpoint"
            )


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
    shares: list[Share] = []
    for state in earlier(jobs):
        shares += itertools.islice(_shares_in(state.path), 1)  # They all have the same folder.
        shares += _shares_in(state.path / TAKEOVER)
    return LeftData(
        sorted({each.data for each in shares}), sorted({each.cluster for each in shares}), run
    )


def _shares_in(state: Path) -> Iterator[Share]:
    for path in state.glob("hosts/*.json"):
        with suppress(LockstepError):  # Cut short by a power loss.
            yield read_share(path.read_bytes())


def _read(state: Path) -> Note:
    return _load(state / _NOTE, Note(jobs=str(state.parent)), NOTE_FORMAT)


def _load(path: Path, default: T, format: int) -> T:
    try:
        found = msgspec.json.decode(path.read_bytes(), type=type(default))
    except FileNotFoundError:
        return default
    except msgspec.DecodeError as error:
        raise LockstepError(f"{path} is damaged ({error}): delete that file") from None
    check_format(found.format, format, path)
    return found


def _all(jobs: Path) -> list[State]:
    return [State(path, _read(path)) for path in sorted(filter(Path.is_dir, jobs.iterdir()))]


def _is_copy(state: State) -> bool:
    if (original := _original(state)).exists():
        return not original.samefile(state.path)
    noted = state.path / _INODE
    return noted.exists() and noted.read_bytes() != _inode(state.path)


def _original(state: State) -> Path:
    return Path(state.note.jobs) / state.path.name


def _inode(path: Path) -> bytes:
    """Without the device, whose number differs from host to host."""
    return b"%d\n" % path.stat().st_ino
