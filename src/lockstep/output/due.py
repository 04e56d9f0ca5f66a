"""What a folder's writer has heard from its run that the folder is to get."""

from pathlib import Path

import msgspec
from msgspec import Struct, structs

from lockstep.errors import check_format
from lockstep.output import folder
from lockstep.output.folder import Provenance
from lockstep.protocol.record import Phase, RunRecord

DUE_FORMAT = 1

Stretches = tuple[tuple[int, int], ...]


class Due(Struct, frozen=True, kw_only=True):
    format: int = DUE_FORMAT
    run: str
    steps: int | None = None  # How many the run had published, if it had stopped.
    snapshot: int | None = None  # The step of that stop, until its snapshot has come.
    keeps_last: bool = False  # The run's last line calls for its snapshot, which has not come.
    requested: Stretches = ()  # The steps kept on request whose snapshots were taken care of.

    def hearing(self, record: RunRecord, with_stop: bool) -> "Due":
        """`with_stop` asks for the last snapshot of a run that has stopped before its end, too."""
        is_held = any(each.step == record.saved for each in record.live)
        is_wanted = record.phase is Phase.FINISHED or (
            with_stop and record.phase.stopped and is_held
        )
        return structs.replace(
            self,
            steps=record.published + 1 if record.phase.stopped else None,
            snapshot=record.saved if record.spec.keep_last and is_wanted else None,
            keeps_last=record.spec.keep_last and not record.error,
        )


def read(out: Path, provenance: Provenance) -> Due:
    """Up to 0.10.0 there was no such file, and only a summary came after the last snapshot."""
    try:
        found = msgspec.json.decode((out / folder.DUE).read_bytes(), type=Due)
    except (FileNotFoundError, msgspec.DecodeError):
        pass
    else:
        check_format(found.format, DUE_FORMAT, out / folder.DUE)
        if found.run == provenance.run:
            return found
    manifest = provenance.versions[-1].manifest if provenance.versions else None
    summary = folder.read_summary(out)
    has_ended = summary.get("steps") == provenance.steps
    return Due(
        run=provenance.run, keeps_last=bool(manifest and manifest.keep_last and not has_ended)
    )
