"""Reads results straight from the nodes that hold them, and finds those that no node has."""

from collections.abc import Collection, Iterator
from dataclasses import dataclass

from lockstep.client.leader import Leader
from lockstep.errors import LockstepError
from lockstep.net.credentials import Credential
from lockstep.net.vault_client import Unavailable, VaultClient
from lockstep.protocol import homes
from lockstep.protocol.client import RunStatus
from lockstep.protocol.record import Kind, Member
from lockstep.words import few, span

_STEPS_AT_ONCE = 4096
_MAY_BE_ON = "is on no node that is up, but may be on"


@dataclass(frozen=True)
class Gap:
    steps: range
    silent: list[str]  # Nodes that have kept the run's results, and did not answer.

    def __str__(self) -> str:
        return absence(f"what was published for {span(self.steps)}", self.silent)


class Missing(LockstepError):
    """A reader has come to results that it cannot get."""

    def __init__(self, gap: Gap) -> None:
        super().__init__(str(gap))
        self.gap = gap


def absence(what: str, silent: list[str]) -> str:
    if silent:
        return f"{what} {_MAY_BE_ON} {few(silent)}"
    return f"{what} is gone: no node has a good copy"


def are_forgotten(leader: Leader, silent: Collection[str]) -> bool:
    """Whether an operator has said that none of these nodes comes back."""
    return all(each.forgotten for each in leader.survey().nodes if each.member.name in silent)


def may_return(reason: str) -> bool:
    """Whether an `absence`, as an output folder has noted it, is due to silent nodes."""
    return _MAY_BE_ON in reason


class Search:
    """A node that fails once is not asked again."""

    def __init__(self, credential: Credential, status: RunStatus) -> None:
        """`status` has the run's plan, which names the homes of its results."""
        self._credential = credential
        self._record = status.record
        self._unsure: set[str] = set()  # Their disks gave errors.
        self._members = status.record.plan.member | {store.name: store for store in status.stores}

    def gap(self, steps: range) -> Gap | None:
        """The first of `steps`, as far as no node has them."""
        first = steps.start
        names = self._sources(first)
        for name in names:
            if steps and (held := next(self._copies(name, steps), None)):
                steps = range(first, held[0])
        silent = sorted(n for n in names if n not in self._members or n in self._unsure)
        return Gap(steps, silent) if steps else None

    def read(self, steps: range) -> Iterator[bytes | Gap]:
        """Each step's packed result in order, and a gap in place of those that cannot be had."""
        while steps:
            before = steps
            for name in self._sources(steps.start):
                for step, packed in self._copies(name, steps[:_STEPS_AT_ONCE]):
                    if step != steps.start:
                        break
                    yield packed
                    steps = steps[1:]
                if steps != before:
                    break
            # This second look also finds a copy that was on its way to a new home.
            if steps == before and (gap := self.gap(steps)):
                yield gap
                steps = steps[len(gap.steps) :]

    def _sources(self, step: int) -> list[str]:
        return homes.sources(self._record, self._record.key(Kind.RESULT, step, 0))

    def _copies(self, name: str, steps: range) -> Iterator[tuple[int, bytes]]:
        member: Member | None = self._members.get(name)
        if member is None:
            return
        try:
            with VaultClient(self._credential, member) as vault:
                for at in range(0, len(steps), _STEPS_AT_ONCE):
                    some = steps[at : at + _STEPS_AT_ONCE]
                    keys = [self._record.key(Kind.RESULT, step, 0) for step in some]
                    for each, packed in vault.copies(keys):
                        self._unsure.update([name] * vault.is_unsure)
                        yield each.key.step, packed
                    self._unsure.update([name] * vault.is_unsure)
        except (OSError, Unavailable):
            del self._members[name]
