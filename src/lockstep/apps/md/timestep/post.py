"""One worker's links to the workers in the same seat of other domains.

All domains wait while two make a link, so as many as can be afforded are made at the launch, and
the others when first needed. The first worker of a crew also has links of their own for the `tree`.
"""

import functools
import itertools
import operator
import os
import pickle
import time
from collections.abc import Callable, Collection, Mapping, Sequence
from typing import Any

import numpy as np

import lockstep
from lockstep.apps.kernels.kernel import also_compiled
from lockstep.apps.md.timestep import tree
from lockstep.apps.md.timestep.crew import Longs2

_LENGTH_BYTES = 8
_AHEAD_MAX, _CREWS_AHEAD_MAX = 80, 512  # The links that a worker and a crew make at the launch.

Lanes = dict[int, tuple[int, int]]
"""For some partners: this worker's place among those that carry a message, and their number."""
LANE, LANES, DOMAIN, ROW = range(tree.ADDRESSES, tree.ADDRESSES + 4)
"""The same for compiled code, after a link's `addresses`."""


@also_compiled
def lanes_used(lanes: int, size: int, grain: int) -> int:
    return min(lanes, -(-size // grain))


class Post:
    def __init__(self, rank: lockstep.Rank, crews: Sequence[Sequence[int]]) -> None:
        """`crews` has the ranks of each domain."""
        [self.here] = (at for at, ranks in enumerate(crews) if rank.number in ranks)
        self._rank, self._crews, self.seat = rank, crews, crews[self.here].index(rank.number)
        self.seated = [(1 << len(ranks)) - 1 for ranks in crews]
        """For each domain, a bit for each seat whose rank works in this step."""
        self.waited_s = 0.0
        self._stages = [] if self.seat else tree.stages(self.here, len(crews))
        kin = {each for stage in self._stages for each in (*stage.sources, *stage.targets)}
        self._tree_links, self._benched = self._connect(kin - {self.here}), frozenset[int]()
        self.votes = tree.relay_for(len(crews), 1, adds=False)
        tree.route(self.votes, self._stages, self._tree_links)
        self._relays: dict[int, tree.Relay] = {}
        self.links = self._connect(self._likely_partners())

    def go_around(self, benched: frozenset[int]) -> None:
        """With the votes. All first workers call this together."""
        if not self.seat and benched != self._benched:
            self._benched, plan = benched, tree.stages_around(benched, self.here, len(self._crews))
            kin = {each for stage in plan for each in (*stage.sources, *stage.targets)}
            self._tree_links |= self._connect(kin - {self.here, *self._tree_links})
            tree.route(self.votes, plan, self._tree_links)

    def open_lanes(self, sizes: Mapping[int, int], grain: int) -> Lanes:
        """For messages of those sizes, in parts of about `grain`. Short ones go by other seats."""
        lanes = {}
        for partner, size in sizes.items():
            lane, count = self._lane_to(partner)
            if lane < (used := lanes_used(count, size, grain)):
                lanes[partner] = lane, used
        if missing := lanes.keys() - self.links:
            self.links |= self._connect(missing)
        return lanes

    def lanes_to(self, partners: Collection[int]) -> Longs2:
        """Of all that there are. A link that is not open has zeros for addresses."""
        rows = np.zeros((len(partners), ROW), np.int64)
        for row, partner in zip(rows, partners, strict=True):
            row[LANE:] = *self._lane_to(partner), partner
            if partner in self.links:
                row[:LANE] = self.links[partner].addresses
        return rows

    def swap(self, messages: Mapping[int, bytes]) -> list[bytearray]:
        """With partners to which a lane is open."""
        return [*self._swap(self.links, messages, messages).values()]

    def gather(self, value: Any) -> list[Any]:
        """That of each domain. Only first workers call this, and the next three."""
        return list(self.reduce([value], operator.add))

    def gather_at_first(self, value: Any) -> list[Any]:
        """All other domains get nothing."""
        values = [value]
        for stage in self._stages:
            if stage.sources[0] != self.here:
                return self._pass_on(values, stage.sources[:1], [])
            values = [*itertools.chain(*self._pass_on(values, [], stage.sources))]
        return values

    def reduce(self, value: Any, combine: Callable[[Any, Any], Any]) -> Any:
        for stage in self._stages:
            value = functools.reduce(combine, self._pass_on(value, stage.targets, stage.sources))
        return value

    def adder(self, size: int) -> tree.Relay:
        if (relay := self._relays.get(size)) is None:
            relay = self._relays[size] = tree.relay_for(len(self._crews), size, adds=True)
            tree.route(relay, self._stages, self._tree_links)
        return relay

    def renew_keys(self) -> None:
        for link in (*self.links.values(), *self._tree_links.values()):
            link.renew_key()

    def _lane_to(self, partner: int) -> tuple[int, int]:
        """A worker whose seat is empty there comes after all lanes."""
        seats = self.seated[self.here] & self.seated[partner]
        place, count = (seats % (1 << self.seat)).bit_count(), seats.bit_count()
        turn = (self.here + partner + self.here * partner) * 0x9E3779B1 >> 16
        return (place + turn) % count if seats >> self.seat & 1 else count, count

    def _likely_partners(self) -> list[int]:
        """Any domain may become one, and short messages take the first lanes."""
        seats, others = [*map(len, self._crews)], {*range(len(self._crews))} - {self.here}
        lanes = min(_AHEAD_MAX * min(seats), _CREWS_AHEAD_MAX) // max(len(others), 1)
        found = ((each, *self._lane_to(each)) for each in others)
        return [each for each, lane, count in found if lane < min(lanes, count)]

    def _connect(self, domains: Collection[int]) -> dict[int, Any]:
        peers = {self._crews[each][self.seat]: each for each in domains}
        return {peers[peer]: link for peer, link in self._rank.connect(peers).items()}

    def _pass_on(self, value: Any, targets: list[int], sources: list[int]) -> list[Any]:
        messages = dict.fromkeys(targets, pickle.dumps(value) if targets else b"")
        notes = self._swap(self._tree_links, messages, {*sources} - {self.here})
        return [pickle.loads(notes[each]) if each in notes else value for each in sources]

    def _swap(
        self, links: Mapping[int, Any], messages: Mapping[int, bytes], sources: Collection[int]
    ) -> dict[int, bytearray]:
        unsent = [
            (links[to].send, memoryview(len(each).to_bytes(_LENGTH_BYTES) + each))
            for to, each in messages.items()
        ]
        lengths = {other: bytearray(_LENGTH_BYTES) for other in sources}
        rooms = {other: memoryview(each) for other, each in lengths.items()}
        answers: dict[int, bytearray] = {}
        while rooms or unsent:
            began, moved = time.perf_counter(), [send(data) for send, data in unsent]
            unsent = [
                (to, data[n:]) for (to, data), n in zip(unsent, moved, strict=True) if data[n:]
            ]
            for other, room in [*rooms.items()]:
                moved.append(links[other].receive_into(room))
                rooms[other] = room[moved[-1] :]
                if not (rooms[other] or other in answers):
                    answers[other] = bytearray(int.from_bytes(lengths[other]))
                    rooms[other] = memoryview(answers[other])
                if not rooms[other]:
                    del rooms[other]
            if not any(moved):
                os.sched_yield()
                self.waited_s += time.perf_counter() - began
        return answers


def check(result: int) -> int:
    """Of compiled code that has used the links."""
    if result == tree.CUT_OFF:
        raise ConnectionResetError(tree.BROKEN_LINK)
    return result
