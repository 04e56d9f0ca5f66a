"""Which of two leaders' orders is the later one, as far as that is known without any clock.

Terms do not overlap, so a leader that has heard of another's ballot came after it. Quorums see to
it that each has heard of all before it, unless machines were given up to reach one.
"""

from collections.abc import Mapping

from msgspec import Struct

_REMEMBERED = 32  # An order that turns up still later is taken for a rival of the present one.


class Ballot(Struct, frozen=True, array_like=True, order=True):
    """What one leader begins its orders' versions with."""

    number: int = 0  # Until 0.9.1 it was at least the Unix time.
    holder: str = ""  # That of its term.

    @classmethod
    def of(cls, version: int, holder: str) -> "Ballot":
        return cls(version >> 32, holder)

    def successor(self, holder: str, epoch: int) -> "Ballot":
        """Before 0.8.0, versions began with epochs."""
        return Ballot(max(self.number + 1, epoch), holder)

    def version(self, count: int) -> int:
        return self.number << 32 | count


class Ruling(Struct, frozen=True, array_like=True, order=True, gc=False):
    """One leader's last order about one matter. They are kept by `Term.holder`."""

    version: int
    is_overruled: bool  # Another is known to be later.


Lineage = dict[Ballot, tuple[Ballot, ...]]
"""For each recent ballot: the last ones of which its leader knew when it claimed it."""


def heirless(lineage: Lineage) -> tuple[Ballot, ...]:
    return tuple(sorted(lineage.keys() - {each for known in lineage.values() for each in known}))


def joined(ours: Lineage, theirs: Lineage) -> Lineage:
    if theirs.keys() <= ours.keys():
        return ours
    both = ours | theirs
    return {each: both[each] for each in sorted(both)[-_REMEMBERED:]}


def forerunners(ballot: Ballot, lineage: Lineage) -> set[Ballot]:
    found, unvisited = set[Ballot](), [ballot]
    while unvisited:
        unvisited += (new := {*lineage.get(unvisited.pop(), ())} - found)
        found |= new
    return found


def outdated(rulings: Mapping[str, Ruling], lineage: Lineage) -> set[str]:
    """The holders of those whose leaders came before another's."""
    ballots = [Ballot.of(each.version, holder) for holder, each in rulings.items()]
    earlier = set[Ballot]().union(*(forerunners(each, lineage) for each in ballots))
    return {each.holder for each in ballots if each in earlier}
