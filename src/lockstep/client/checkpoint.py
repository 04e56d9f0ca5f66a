"""A checkpoint: a run's last published step, in a folder that any cluster can go on from.

    DIR/step-000041/checkpoint.json, bundle.zip, piece-00000 ..., carry-00000 ...

A step's folder appears whole or not at all, and never replaces an earlier one.
"""

import errno
import re
import shutil
import tempfile
from collections import defaultdict
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import msgspec
from msgspec import Struct

from lockstep import durable
from lockstep.client import stores
from lockstep.client.leader import Leader
from lockstep.client.packing import Packed
from lockstep.errors import LockstepError, check_format
from lockstep.net.checked_files import read_manifest
from lockstep.net.credentials import Credential
from lockstep.net.vault_client import Unavailable, VaultClient
from lockstep.protocol.client import Origin
from lockstep.protocol.graph import add_digests
from lockstep.protocol.record import Key, Kind, Member, RunRecord, RunSpec

CHECKPOINT_FORMAT = 1
_HEAD = "checkpoint.json"
_BUNDLE = "bundle.zip"
_STREAMS = 8
_LOCAL_ERRORS = (errno.ENOSPC, errno.EDQUOT, errno.EIO)


class Head(Struct, frozen=True, kw_only=True):
    format: int = CHECKPOINT_FORMAT
    run: str
    spec: RunSpec
    origin: Origin


@dataclass(frozen=True)
class Checkpoint:
    path: Path
    head: Head

    @classmethod
    def find(cls, folder: Path) -> "Checkpoint":
        """The newest one in a folder, or the folder itself."""
        numbered = (re.fullmatch(r"step-(\d+)", each.name) for each in folder.glob("step-*"))
        newest = max(filter(None, numbered), key=lambda name: int(name[1]), default=None)
        path = folder / newest[0] if newest else folder
        if not (path / _HEAD).is_file():
            raise LockstepError(f"{folder} holds no checkpoint")
        try:
            head = msgspec.json.decode((path / _HEAD).read_bytes(), type=Head)
        except msgspec.DecodeError as error:
            raise LockstepError(f"{path / _HEAD} is damaged: {error}") from None
        check_format(head.format, CHECKPOINT_FORMAT, path)
        return cls(path, head)

    def program(self) -> Packed:
        packed = Packed(self.head.spec.name, (self.path / _BUNDLE).read_bytes())
        if packed.digest != self.head.spec.bundle:
            raise LockstepError(f"{self.path / _BUNDLE} is damaged")
        return packed

    def copies(self) -> list[Path]:
        """Every file to upload, once the heads of the pieces add up to the step's snapshot."""
        paths, digests = [], []
        for kind, partition in _parts(self.head.spec):
            paths.append(path := self.path / _name(kind, partition))
            if not path.is_file():
                raise LockstepError(f"the checkpoint lacks {path}")
            with path.open("rb") as file:
                copy = read_manifest(file).copy
            key = copy.key
            if (key.kind, key.partition, key.step) != (kind, partition, self.head.origin.step):
                raise LockstepError(f"{path} does not belong to this checkpoint")
            if kind is Kind.PIECE:
                digests.append(copy.digest)
        if add_digests(*digests) != self.head.origin.digest:
            raise LockstepError(f"the pieces in {self.path} are not those of its step")
        return paths


def write(leader: Leader, record: RunRecord, folder: Path, ready: Callable[[], None]) -> Checkpoint:
    """Takes the whole record of a stopped run. `ready` runs just before the checkpoint appears."""
    step = record.published
    digest = next(each.digest for each in record.live if each.step == step)
    head = Head(run=record.id, spec=record.spec, origin=Origin(step, digest, record.chain))
    target = folder / f"step-{step:06d}"
    folder.mkdir(parents=True, exist_ok=True)
    if any(folder.glob("step-*")):
        newest = Checkpoint.find(folder)
        if newest.head.origin == head.origin:
            ready()
            return newest
        if newest.head.origin.step >= step or newest.head.spec.identity != head.spec.identity:
            raise LockstepError(f"{newest.path} is from another run: choose another folder")
    prefix = f".draft-{record.id}-"
    for abandoned in folder.glob(f"{prefix}*"):  # By a checkpoint that was killed.
        shutil.rmtree(abandoned, ignore_errors=True)
    draft = Path(tempfile.mkdtemp(prefix=prefix, dir=folder))
    try:
        shutil.copymode(folder, draft)
        durable.write_file(draft / _BUNDLE, stores.download_bundle(leader, record.id).data)
        _download(leader, record, draft)
        Checkpoint(draft, head).copies()
        durable.write_file(draft / _HEAD, msgspec.json.format(msgspec.json.encode(head)))
        durable.sync(draft)
        ready()
        draft.rename(target)
    finally:
        shutil.rmtree(draft, ignore_errors=True)
    durable.sync(folder)
    durable.sync(folder.absolute().parent)
    return Checkpoint(target, head)


def _parts(spec: RunSpec) -> Iterable[tuple[Kind, int]]:
    return ((kind, each) for kind in (Kind.PIECE, Kind.CARRY) for each in range(spec.partitions))


def _name(kind: Kind, partition: int) -> str:
    return f"{kind.name.lower()}-{partition:05d}"


def _download(leader: Leader, record: RunRecord, draft: Path) -> None:
    """Asks each copy's planned holders first. After a recovery, any node may have it."""
    members = {n.member.name: n.member for n in leader.survey().nodes if n.member.host}
    step, credential = record.published, leader.access.credential
    wanted = {record.key(kind, step, partition) for kind, partition in _parts(record.spec)}
    for choice in range(2 if record.plan.layouts else 0):
        shares = defaultdict(list)
        for key in wanted:
            for name in record.plan.layout(step).holders(key.partition)[choice : choice + 1]:
                shares[name].append(key)
        with ThreadPoolExecutor(_STREAMS) as pool:
            jobs = [
                pool.submit(_take, credential, members[name], keys, draft)
                for name, keys in shares.items()
                if name in members
            ]
            wanted.difference_update(*(job.result() for job in jobs))
    for member in members.values():
        if wanted:
            wanted -= _take(credential, member, sorted(wanted), draft)
    if wanted:
        key = min(wanted)
        raise LockstepError(
            f"no node that answers has the {key.kind.name.lower()} of partition {key.partition} "
            f"at step {step}, so no checkpoint was written"
        )


def _take(credential: Credential, member: Member, keys: list[Key], draft: Path) -> set[Key]:
    taken, rest = set(), keys[::-1]
    while rest:
        try:
            with VaultClient(credential, member) as vault:
                while rest:
                    key = rest.pop()
                    vault.download_copy(key, draft / _name(key.kind, key.partition))
                    taken.add(key)
        except Unavailable:
            continue
        except OSError as error:
            if error.filename or error.errno in _LOCAL_ERRORS:
                raise
            break
    return taken
