"""Keeps a run on nodes that compute with the same code, and moves it once to an upgrade's."""

from collections import Counter
from collections.abc import Sequence

from lockstep.controller.core.membership.nodes import Membership
from lockstep.protocol.record import RunRecord
from lockstep.protocol.releases import engine_of, numbers_of

STRANDED = (
    "no node in service has the release of Lockstep that it has run on: "
    "cancel and resume it to go on with another"
)


class Engines:
    """Of the nodes that are up at one moment."""

    def __init__(self, membership: Membership) -> None:
        self._of = {name: engine_of(node.hello.version) for name, node in membership.up.items()}
        cores = Counter[str]()
        for node in membership.workers().values():
            cores[node.hello.version] += node.cores
        self._in_service = set(map(engine_of, cores))
        self._version = max(cores, key=lambda v: (numbers_of(v), cores[v]), default="")
        self._newest = engine_of(self._version)
        self._new_cores = sum(cores[each] for each in cores if engine_of(each) == self._newest)
        self._cores = Counter[str]()  # A node that is merely off may return with its old code.
        for name, node in membership.nodes.items():
            if name not in membership.draining:
                self._cores[engine_of(node.hello.version)] += node.cores

    def foreign(self, record: RunRecord) -> set[str]:
        wanted = record.bound_engine or self._newest
        return {name for name, engine in self._of.items() if engine != wanted}

    def outgrown(self, record: RunRecord) -> str:
        """A run's engine, once more cores have one that is no older. It should then leave it."""
        own, last = record.bound_engine, record.releases[-1].release if record.releases else ""
        is_newer = own != self._newest and numbers_of(self._version) >= numbers_of(last)
        return own if is_newer and self._new_cores > self._cores[own] else ""

    def strand(self, record: RunRecord) -> bool:
        return bool(self._in_service) and record.bound_engine not in {"", *self._in_service}


def of_crew(record: RunRecord, crew: Sequence[str], membership: Membership) -> str | None:
    """None if the queue has yet to choose nodes that agree."""
    found = {engine_of(membership.up[name].hello.version) for name in crew}
    found.update(filter(None, [record.bound_engine]))
    return found.pop() if len(found) == 1 else None


def release_of(crew: Sequence[str], membership: Membership) -> str:
    """The newest. The others compute alike."""
    return max(
        (membership.up[name].hello.version for name in crew), key=lambda v: (numbers_of(v), v)
    )


def was_upgraded_whole(record: RunRecord, membership: Membership, now: float) -> bool:
    """Whether its nodes were all off together, and came back with other code. It then goes on."""
    up = membership.up
    if not record.engine or any(engine_of(n.hello.version) == record.engine for n in up.values()):
        return False
    back = [record.restarts.get(name, 0) > record.attempt for name in record.plan.holders & {*up}]
    return bool(back) and all(back) and not membership.is_gathering(now)
