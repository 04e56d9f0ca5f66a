"""What each partition tells at the end of an analysis, for checks that none can make alone."""

from collections import Counter
from typing import Any, NamedTuple

import xxhash

from lockstep.model import publishing
from lockstep.model.step import of_one_partition
from lockstep.protocol.graph import add_digests


class Tally(NamedTuple):
    snapshot: bytes  # The digest of the pieces.
    reads: list[str]  # The names that `carried` was called for.
    carries: bool
    published: dict[tuple[str | None, int], bytes]  # Digests of what each one makes for itself.


def of_partition(
    digest: bytes, reads: list[str], carries: bool, published: list[tuple[str | None, Any]]
) -> Tally:
    places, digests = Counter[str | None](), {}
    for name, value in published:
        places[name] += 1
        digests[name, places[name]] = xxhash.xxh3_128_digest(publishing.bytes_of(name, value))
    return Tally(digest, reads, carries, digests)


def add(one: Tally, other: Tally) -> Tally:
    for place, digest in one.published.items():
        if other.published.get(place, digest) != digest:
            raise of_one_partition(place[0])
    return Tally(
        add_digests(one.snapshot, other.snapshot),
        sorted({*one.reads, *other.reads}),
        one.carries or other.carries,
        one.published | other.published,
    )
