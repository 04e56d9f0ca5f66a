"""Settles whose file counts, where ranks on several nodes have touched one name.

Every command of a client imports this, so it does without NumPy.
"""

from collections import defaultdict
from collections.abc import Iterator
from typing import Any, NamedTuple

import msgspec

from lockstep.protocol.file_changes import Change, Changes, Claim, Claims


class _Claimant(NamedTuple):
    partition: int
    claim: Claim
    has_changed: bool  # In this step.

    def rank(self) -> tuple[int, bytes, bool, int, bytes]:
        """As `Entry.rank`."""
        nbytes, digest = self.claim[:2]
        return max(nbytes, 0), digest * (nbytes > 0), self.has_changed, nbytes, digest


class Verdict(NamedTuple):
    writer: int  # The partition whose file later ranks find.
    is_clash: bool = False
    is_whole: bool = False  # Its change would not fit what others have published.


Verdicts = dict[bytes, Verdict]
_Claims = tuple[int, set[bytes], bytes]
"""A partition, the names that it has changed in this step, and all its claims, still packed."""
_NO_CLAIM = Claim(-2, b"", False)


def claims_in(partition: int, packed: Any) -> list[_Claims]:
    if packed is None:
        return []
    own = msgspec.msgpack.decode(packed, type=Claims)
    return [(partition, {each.name for each in own.changes}, bytes(own.claims))]


def settle(everyone: list[_Claims]) -> Verdicts:
    by_name = defaultdict[bytes, list[_Claimant]](list)
    touched = {name for _, changed, _ in everyone for name in changed}
    for partition, changed, packed in everyone if touched and everyone[1:] else ():
        claims = msgspec.msgpack.decode(packed, type=dict[bytes, Claim])
        for name in changed.union(filter(touched.__contains__, claims)):
            by_name[name].append(_Claimant(partition, claims.get(name, _NO_CLAIM), name in changed))
    return {
        name: _verdict_on([each for each in all_ if each.claim != _NO_CLAIM] or all_[:1])
        for name, all_ in sorted(by_name.items())
        if all_[1:]
    }


def _verdict_on(claimants: list[_Claimant]) -> Verdict:
    """All may open or remove a file that one writes, and all may write the same."""
    writer = max(claimants, key=_Claimant.rank)
    others = [each.claim for each in claimants if each.claim[:2] != writer.claim[:2]]
    if any(each.nbytes > 0 or writer.claim.builds_on_earlier for each in others):
        return Verdict(writer.partition, is_clash=True, is_whole=True)
    for each in claimants:
        if each.claim[:2] == writer.claim[:2] and not each.has_changed:  # It is published already.
            return Verdict(each.partition)
    is_late = writer.claim.is_new and not all(each.is_new for each in others)
    return Verdict(writer.partition, is_whole=is_late and writer.claim.nbytes > 0)


def paired(own: Changes) -> Iterator[tuple[Change, bytes]]:
    parts = filter(None, own.data)
    for change in own.changes:
        its, left = [], change.given_bytes
        while left:
            its.append(next(parts))
            left -= len(its[-1])
        yield change, b"".join(its)
