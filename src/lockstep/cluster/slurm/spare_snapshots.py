"""Hands on, from one job to the next, the snapshots that a later result may still ask to keep.

A checkpoint appears only once they are stored beside it, since a killed job's disks may be cleared.
"""

from contextlib import closing, suppress
from dataclasses import dataclass
from pathlib import Path

import msgspec

from lockstep import durable
from lockstep.client.kept import Downloader
from lockstep.client.leader import Leader
from lockstep.errors import LockstepError
from lockstep.net.checked_files import read_chunks
from lockstep.output import folder, snapshots
from lockstep.protocol.record import RunRecord
from lockstep.protocol.result import asks_to_keep


@dataclass(frozen=True)
class Spares:
    """Its methods are for the holder of the checkpoints' lock."""

    store: Path
    out: Path

    def hand_on(self, leader: Leader, record: RunRecord, last: int, earlier: list[int]) -> None:
        """For a checkpoint of the step `last`, which joins those of the `earlier` steps."""
        if not (count := record.spec.keep_on_request):
            return
        self._deliver(record.first_result, count, range(max(earlier, default=-1) + 1, last + 1))
        for step, [path] in snapshots.files_of(self.store).items() if self.store.is_dir() else ():
            if step + count <= min(earlier, default=-1):
                path.unlink()
        (self.store / folder.DRAFTS).mkdir(parents=True, exist_ok=True)
        with closing(Downloader(leader, record.id, self.store, lambda _: True)) as downloader:
            for step in range(max(record.first_result, last + 2 - count), last + 1):
                if record.may_keep(step) and not self._has(step):
                    downloader.download(step, None)

    def deliver_after(self, checkpointed: int) -> None:
        """For the lines beyond the newest checkpoint, when the folder gets no further one."""
        provenance = folder.read_provenance(self.out)
        if provenance and provenance.versions and (manifest := provenance.versions[-1].manifest):
            new = range(checkpointed + 1, folder.last_step(self.out) + 1)
            self._deliver(new.start, manifest.keep_on_request, new)

    def _deliver(self, first: int, count: int, new: range) -> None:
        """Those of the steps before `first`, if the next result to ask is among the `new`."""
        steps = range(first, first + count - 1)
        lines = ((step, folder.line_of(self.out, step) or b"") for step in steps)
        if (asking := next((step for step, line in lines if asks_to_keep(line)), -1)) not in new:
            return
        for step in range(max(asking + 1 - count, 0), first):
            source, target = (snapshots.path_of(each, step) for each in (self.store, self.out))
            if not (digest := self._digest(step)) or target.exists():
                continue
            target.parent.mkdir(exist_ok=True)
            if snapshots.is_sound(source, bytes.fromhex(digest)):
                with source.open("rb") as file:
                    durable.replace_file(target, read_chunks(file, source.stat().st_size))
            elif asking - step < self._reach(step):
                snapshots.note_loss(
                    target,
                    f"result {asking} asks to keep the snapshot of step {step}, "
                    "which no earlier job has handed on. To do without it, delete "
                    f"{folder.SNAPSHOTS}/{target.stem}.lost",
                )

    def _reach(self, step: int) -> int:
        """A program that holds more snapshots cannot reach further back than an earlier one."""
        provenance = folder.read_provenance(self.out)
        versions = provenance.versions if provenance else ()
        since = max((each.from_step for each in versions if each.from_step <= step), default=0)
        manifests = (each.manifest for each in versions if each.from_step >= since)
        return min((each.keep_on_request for each in manifests if each), default=0)

    def _has(self, step: int) -> bool:
        """A killed job may have stored that of a step which was computed again."""
        with suppress(LockstepError):
            return snapshots.Snapshot(snapshots.path_of(self.store, step)).digest == self._digest(
                step
            )
        return False

    def _digest(self, step: int) -> str:
        seal = folder.line_of(self.out, step, folder.SEALS)
        return msgspec.json.decode(seal, type=folder.Seal).snapshot if seal else ""
