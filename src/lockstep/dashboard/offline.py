"""What an output folder says of its run while no controller answers for it."""

import json
from contextlib import suppress
from pathlib import Path
from typing import Any

from msgspec import structs

from lockstep.cluster import daemon
from lockstep.errors import LockstepError
from lockstep.output import folder, ownership, sweep
from lockstep.output.folder import Provenance
from lockstep.protocol.client import RunStatus
from lockstep.protocol.record import Phase, RunRecord, RunSpec, Totals

_STOPPED = (Phase.PAUSED, Phase.CANCELLED, Phase.FAILED)


class Summed(RunStatus, frozen=True):
    """Its diagnosis and its efficiency are those of the folder's summary."""

    efficiency: float | None = None


class Offline(Summed, frozen=True):
    policy: str = ""  # Only a summary names it.
    is_virtual: bool = False
    phase: str = ""  # In place of the record's, which has no word for not knowing.

    @property
    def is_doubtful(self) -> bool:
        """Whether the run may have gone on without the folder."""
        return bool(self.reason) and self.phase != "inline"


def read_status(path: Path) -> Offline:
    if ownership.owner_of(path) is ownership.Owner.SWEEP:
        raise LockstepError(f"{path} is the folder of a sweep: name one of the folders within it")
    if (made := folder.read_provenance(path)) is None:
        raise LockstepError(f"{path} is not a Lockstep output folder")
    summary, last = folder.read_summary(path), folder.last_step(path)
    policy = summary.get("policy", "")
    if (summary.get("run"), summary.get("steps")) != (made.run, max(last + 1, made.first_step)):
        summary = {}  # The run has gone on since.
    phase, reason = _phase(path, made, summary, last)
    manifest = made.versions[-1].manifest if made.versions else None
    record = RunRecord(
        id=made.run,
        user="",
        submitted_at=0.0,
        spec=RunSpec(
            name=made.name,
            bundle=b"",
            partitions=made.partitions,
            steps=made.steps,
            steering=made.steering or (),
            parameters=json.dumps((manifest and manifest.parameters) or _swept(path)),
        ),
        phase=Phase.PAUSED,
        error=summary.get("error", "") if phase == Phase.FAILED else "",
        saved=last,
        published=last,
        first_result=made.first_step,
        totals=_totals(summary),
    )
    diagnosis = folder.what_it_lacks(path) or summary.get("diagnosis", "")
    summed: dict[str, Any] = {"diagnosis": diagnosis, "efficiency": summary.get("efficiency")}
    summed["is_virtual"] = bool(made.local and made.local.virtual)
    return Offline(record, last, 0, (0, 0), reason, [], policy=policy, phase=phase, **summed)


def with_summary(status: RunStatus, path: Path) -> RunStatus:
    """A stopped run's status, with the verdict on all of it if the folder has one."""
    stored = read_status(path) if status.record.phase.stopped else None
    if stored and (stored.diagnosis or stored.efficiency is not None):
        summed = Summed(**structs.asdict(status), efficiency=stored.efficiency)
        return structs.replace(summed, diagnosis=stored.diagnosis)
    return status


def _swept(path: Path) -> dict[str, Any]:
    """Only its sweep's folder has the values of a factory's member."""
    with suppress(LockstepError, OSError):
        return sweep.read_members((member := path.absolute()).parent).get(member.name, {})
    return {}


def _totals(summary: dict[str, Any]) -> Totals:
    """The summary has names where a record has only the order."""
    figures = {name: summary[name] for name in Totals.__struct_fields__ if name in summary}
    for name in ("spent", "services_cpu_s"):
        figures[name] = tuple(summary.get(name, {}).values())
    return Totals(**figures)


def _phase(path: Path, made: Provenance, summary: dict[str, Any], last: int) -> tuple[str, str]:
    ended = summary["phase"] if summary.get("phase") in _STOPPED else ""
    if failure := folder.failure_of(path):
        return Phase.FAILED, failure
    if last + 1 == made.steps:
        return Phase.FINISHED, ""
    if state := ownership.cluster_of(path):
        with suppress(LockstepError):  # It runs on another host.
            if daemon.holder(state) is None:
                return ended or "stopped", ""
        return "unknown", "its cluster has been started, but no controller answers"
    if made.run == folder.INLINE_RUN:
        return (ended, "") if ended else ("inline", "it runs, or ran, with --inline")
    if ended:
        return ended, "as of the last fetch: no controller answers for this run"
    return "unknown", "no controller answers for this run: name its access file with --cluster"
