"""A checkpoint: one published step of a run, in a folder that any cluster can go on from.

A step's folder appears whole or not at all, and one that it takes the place of is only renamed.
"""

import errno
import fcntl
import logging
import os
import secrets
import shutil
import socket
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

import xxhash
from msgspec import structs

from lockstep import durable
from lockstep.client import results_first, stores, verdicts
from lockstep.client.feed import TICK_S, result_at
from lockstep.client.leader import PATIENCE_S, Leader
from lockstep.client.packing import Packed
from lockstep.errors import LockstepError
from lockstep.locks import flock, open_lock
from lockstep.net import checkpoint_files as files
from lockstep.net.checked_files import read_chunks, read_manifest
from lockstep.net.checkpoint_files import Head
from lockstep.net.checkpoint_files import saved_in as saved_in
from lockstep.net.vault_client import Unavailable
from lockstep.output.lacking import Cause
from lockstep.protocol.bulk import Damaged
from lockstep.protocol.client import WITH_SPARES, Hold, Inspect, Origin
from lockstep.protocol.doubts import Doubt, through
from lockstep.protocol.identity import changed_names
from lockstep.protocol.record import Key, Member, RunRecord, SavedStep
from lockstep.scratch import OpenFile

_LOCK = ".lock"
_STREAMS = 8
_LOCAL_ERRORS = (errno.ENOSPC, errno.EDQUOT, errno.EIO)

log = logging.getLogger(__name__)


class _Gone(LockstepError):
    """No node has a part of the step."""


class LeftBehind(LockstepError):
    """The checkpoint is whole, but the nodes may have what its output folder lacks."""

    path: Path


@dataclass(frozen=True)
class Checkpoint:
    path: Path
    head: Head

    @classmethod
    def find(cls, folder: Path) -> "Checkpoint":
        """The newest one in a folder, or the folder itself."""
        path = next(iter(saved_in(folder)), folder)
        if not (path / files.HEAD).is_file():
            is_one = files.STEP.fullmatch(path.name) and path.is_dir()
            raise Damaged(
                f"{path} lacks {files.HEAD}" if is_one else f"{folder} holds no checkpoint"
            )
        return cls(path, files.read_head(path))

    def program(self) -> Packed:
        if not (self.path / files.BUNDLE).is_file():
            raise Damaged(f"the checkpoint lacks {self.path / files.BUNDLE}")
        packed = Packed(self.head.spec.name, OpenFile(self.path / files.BUNDLE))
        if packed.digest != self.head.spec.bundle:
            raise Damaged(f"{self.path / files.BUNDLE} is damaged")
        return packed

    def doubts(self, leader: Leader) -> tuple[Doubt, ...]:
        """With those that came after it was written, if its run is still on this cluster."""
        runs = (each.record for each in leader.survey().runs if each.record.id == self.head.run)
        later = (doubt for record in runs for doubt in record.doubts)
        found = through((*self.head.doubts, *later), self.head.origin.step)
        for doubt in found:
            log.warning("%s descends from steps that are %s", self.path, doubt)
        return found

    def copies(self) -> list[Path]:
        return files.checked_parts(self.path, self.head)

    def check(self) -> None:
        """Reads every byte, and raises `Damaged` if one is wrong."""
        self.program()
        for path in self.copies():
            with path.open("rb") as file:
                manifest = read_manifest(file)
                for _ in manifest.checked(read_chunks(file, manifest.nbytes)):
                    pass


def keep_newest(folder: Path, number: int, record: RunRecord) -> None:
    with writing(folder):
        for path in {*saved_in(folder)[number:]} - {files.last_sound(folder, record)}:
            shutil.rmtree(path.rename(folder / f"{files.DRAFT}{path.name}"))


def fence(folder: Path) -> None:
    """Takes the lock from an earlier writer, whose draft the next one removes."""
    (folder / _LOCK).unlink(missing_ok=True)


Ready = Callable[[int], None]
"""Is given the step, just before its checkpoint appears."""


def write(leader: Leader, record: RunRecord, folder: Path, ready: Ready) -> Checkpoint:
    """Takes the whole record of a stopped run."""
    step = record.published
    digest = next(each.digest for each in record.live if each.step == step)
    with writing(folder):
        return _write(leader, record, Origin(step, digest, record.chain), folder, ready)


def write_running(
    leader: Leader, run: str, folder: Path, ready: Ready, with_spares: bool = False
) -> Checkpoint:
    """Copies the last saved step, which the nodes hold while the run goes on."""
    # The same for each writer of this folder, so that it replaces the hold of one who was killed.
    name = xxhash.xxh3_64_hexdigest(socket.gethostname().encode() + os.fsencode(folder.resolve()))
    name += WITH_SPARES * with_spares
    with writing(folder):
        try:
            while True:
                held = leader.ask(Hold(run, by=name)).record.holds.get(name)
                try:
                    return _write_held(leader, run, held, folder, ready)
                except _Gone:
                    if name in leader.ask(Inspect(run)).record.holds:  # A resume ends all holds.
                        raise
        finally:
            with suppress(LockstepError):
                leader.call(Hold(run, holding=False, by=name))


def require_nothing_left(written: Checkpoint, out: Path, first: int) -> Path:
    """People delete a run once its checkpoint has succeeded. `first` is its first result."""
    for lack in results_first.lacks_through(out, written.head.origin.step):
        can_be_had = lack.cause is not Cause.LOST and verdicts.is_own(lack, first)
        if not (can_be_had or verdicts.may_be_on_nodes(lack)):
            continue
        error = LeftBehind(
            f"{written.path} is written, but {out} is not complete: {lack.text}. "
            "Keep the run, and fetch again when the nodes are back"
        )
        error.path = written.path
        raise error
    return written.path


def _write_held(
    leader: Leader, run: str, held: SavedStep | None, folder: Path, ready: Ready
) -> Checkpoint:
    status = leader.ask(Inspect(run))
    plan = status.record.plan  # A later one may no longer say who has that step.
    if held is None or held.step < status.record.first_result:
        raise LockstepError(f"run {run} has not saved a step yet")
    while status.record.published < held.step:  # Its carried state comes with its result.
        if not (phase := status.record.phase).active:
            raise LockstepError(f"run {run} is {phase}, and has yet to publish step {held.step}")
        time.sleep(TICK_S)
        status = next(leader.watch(run))
    chain = result_at(leader, status, held.step)[1]
    record = structs.replace(status.record, live=(held,), plan=plan)
    return _write(leader, record, Origin(held.step, held.digest, chain), folder, ready)


def _write(
    leader: Leader, record: RunRecord, origin: Origin, folder: Path, ready: Ready
) -> Checkpoint:
    """The caller holds the folder's lock."""
    doubts = through(record.doubts, origin.step)
    head = Head(run=record.id, spec=record.spec, origin=origin, doubts=doubts)
    files.note_doubts(folder, record)
    if existing := _existing(leader, folder, head):
        (existing.path / files.AUTOMATIC).unlink(missing_ok=True)  # It is the user's from now on.
        durable.sync(existing.path)
        ready(existing.head.origin.step)
        return existing
    target = folder / files.step_name(origin.step)
    draft = Path(tempfile.mkdtemp(prefix=files.DRAFT, dir=folder))
    try:
        shutil.copymode(folder, draft)
        if (packed := stores.download_bundle(leader, record.id)).digest != record.spec.bundle:
            raise LockstepError(
                f"run {record.id} was resumed with another program meanwhile, "
                "so no checkpoint was written"
            )
        durable.write_file(draft / files.BUNDLE, packed.chunks())
        _download(leader, record, origin.step, draft)
        Checkpoint(draft, head).copies()
        durable.write_file(draft / files.HEAD, files.text_of(head))
        durable.sync(draft)
        ready(origin.step)
        for path in saved_in(folder):
            if files.step_of(path) >= origin.step:
                path.rename(folder / f"{_fate(path)}-{path.name}-{secrets.token_hex(4)}")
        draft.rename(target)
    finally:
        shutil.rmtree(draft, ignore_errors=True)
    durable.sync(folder)
    durable.sync(folder.absolute().parent)
    return Checkpoint(target, head)


def _existing(leader: Leader, folder: Path, head: Head) -> Checkpoint | None:
    """A sound one that makes this one needless. Without it, all from its step on must go."""
    for path in saved_in(folder):
        with suppress(Damaged):
            found = Checkpoint.find(path)
            step, ours = found.head.origin.step, head.origin.step
            old, new = ((each.spec.bundle, each.spec.steering) for each in (found.head, head))
            if found.head.origin == head.origin and old != new:
                break  # The run has another program now, or was steered since.
            if found.head.origin == head.origin or (found.head.run == head.run and step > ours):
                found.check()
                if step > ours and not _has_published(leader, head.run, found.head.origin):
                    raise LockstepError(
                        f"run {head.run} was put back to before {path}, and has not come to that "
                        "state again: choose another folder"
                    )
                return found
            if step >= ours or changed_names(
                found.head.spec.identity, head.spec.identity, step + 1
            ):
                raise LockstepError(f"{path} is from another run: choose another folder")
            break
    return None


def _has_published(leader: Leader, run: str, origin: Origin) -> bool:
    """A result that was lost counts, as it must come out the same again."""
    status = leader.ask(Inspect(run))
    if origin.step > status.record.published:
        return status.record.pledged.get(origin.step) == origin.chain
    return result_at(leader, status, origin.step)[1] == origin.chain


def _fate(path: Path) -> str:
    try:
        Checkpoint.find(path).check()
    except Damaged:
        return "damaged"
    return "superseded"


@contextmanager
def writing(folder: Path) -> Iterator[None]:
    """Waits for any other writer. So a draft that is left is that of one who was killed."""
    folder.mkdir(parents=True, exist_ok=True)
    path = folder / _LOCK
    while True:
        with open_lock(path) as lock:
            flock(lock.fileno(), fcntl.LOCK_EX, folder)
            try:
                if not os.path.samestat(os.fstat(lock.fileno()), path.stat()):
                    continue
            except FileNotFoundError:
                continue  # The writer before has removed it.
            try:
                for abandoned in folder.glob(f"{files.DRAFT}*"):
                    shutil.rmtree(abandoned, ignore_errors=True)
                yield
                return
            finally:
                path.unlink()


def _download(leader: Leader, record: RunRecord, step: int, draft: Path) -> None:
    """Asks each copy's planned holders first. After a recovery, any node may have it."""
    members = {n.member.name: n.member for n in leader.survey().nodes if n.member.host}
    wanted = {record.key(kind, step, partition) for kind, partition in files.parts(record.spec)}
    for choice in range(2 if record.plan.layouts else 0):
        shares = defaultdict(list)
        for key in wanted:
            for name in record.plan.layout(step).holders(key.partition)[choice : choice + 1]:
                shares[name].append(key)
        with ThreadPoolExecutor(_STREAMS) as pool:
            jobs = [
                pool.submit(_take, leader, members[name], keys, draft)
                for name, keys in shares.items()
                if name in members
            ]
            wanted.difference_update(*(job.result() for job in jobs))
    for member in members.values():
        if wanted:
            wanted -= _take(leader, member, sorted(wanted), draft)
    if wanted:
        key = min(wanted)
        raise _Gone(
            f"no node that answers has the {key.kind.name.lower()} of partition {key.partition} "
            f"at step {step}, so no checkpoint was written"
        )


def _take(leader: Leader, member: Member, keys: list[Key], draft: Path) -> set[Key]:
    taken, rest = set(), keys[::-1]
    while rest:
        try:
            with stores.visiting(leader, member, ("silent",), PATIENCE_S) as vault:
                while rest:
                    key = rest.pop()
                    vault.download_copy(key, draft / files.part_name(key.kind, key.partition))
                    taken.add(key)
        except Unavailable:
            continue
        except OSError as error:
            if error.filename or error.errno in _LOCAL_ERRORS:
                raise
            break
    return taken
