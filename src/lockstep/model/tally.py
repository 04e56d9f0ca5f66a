"""What each partition tells at the end of an analysis, for checks that none can make alone."""

from typing import Any, NamedTuple

import xxhash

from lockstep.model import publishing
from lockstep.model.step import of_one_partition
from lockstep.model.storing import Blocks
from lockstep.protocol.graph import add_digests

Made = tuple[bytes, bytes]
"""Digests of the calls that made a published value, and of that value."""


class Tally(NamedTuple):
    snapshot: bytes  # The digest of the pieces.
    reads: list[str]  # The names that `carried` was called for.
    carries: bool
    published: dict[str | None, set[Made]]  # What each makes for itself of reduced blocks.
    stored: Blocks | None  # None in a step with written copies.


def of_partition(
    digest: bytes,
    reads: list[str],
    carries: bool,
    published: list[tuple[str | None, bytes, Any]],
    stored: Blocks | None,
) -> Tally:
    made: dict[str | None, set[Made]] = {}
    for name, recipe, value in published:
        content = xxhash.xxh3_128_digest(publishing.bytes_of(name, value))
        made.setdefault(name, set()).add((recipe, content))
    return Tally(digest, reads, carries, made, stored)


def add(one: Tally, other: Tally) -> Tally:
    published = dict(one.published)
    for name, theirs in other.published.items():
        ours = published.get(name, set())
        # Partition 0 may have more, since only it has the results of `reduce`.
        if _has_more(ours, theirs) and _has_more(theirs, ours):
            raise of_one_partition(name)
        published[name] = ours | theirs
    return Tally(
        add_digests(one.snapshot, other.snapshot),
        sorted({*one.reads, *other.reads}),
        one.carries or other.carries,
        published,
        None if one.stored is None or other.stored is None else {**one.stored, **other.stored},
    )


def _has_more(some: set[Made], others: set[Made]) -> bool:
    """Equal calls may give a file another date, and equal arguments may have other pickles."""
    known = {digest for each in others for digest in each}
    return any(known.isdisjoint(each) for each in some)
