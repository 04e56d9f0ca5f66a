"""Once the others are given up, the last machine publishes the saved steps, each with one copy.

If that disk is lost, another machine may yet return with the snapshots. The run then goes back to
where it stood, and computes those results again. If one comes out differently, the run stops, and
only `resume` lets it take the place of what readers may have seen.
"""

from collections.abc import Collection

from msgspec import structs

from lockstep.protocol.record import Fallback, RunRecord


def begin(record: RunRecord) -> RunRecord:
    fallback = Fallback(record.published, record.saved, record.live, record.chain)
    return structs.replace(record, fallback=record.fallback or fallback)


def may_undo(record: RunRecord, awaited: Collection[str]) -> bool:
    """A result may come out differently, so a silent machine that has one is waited for."""
    fallback = record.fallback
    return fallback is not None and (fallback.published == record.published or not awaited)


def undo(record: RunRecord) -> RunRecord:
    fallback = record.fallback
    assert fallback is not None
    return structs.replace(
        record,
        **structs.asdict(fallback),
        eras=tuple(era for era in record.eras if era[0] <= fallback.published),
        thin=min(record.thin, fallback.published),
        supersedes=max(record.supersedes, record.saved),
        fallback=None,
    )
