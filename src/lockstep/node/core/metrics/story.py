"""Keeps the events and effects of a run's unpublished steps, so that a stuck one can be explained.

Only words are kept, since a message would keep its blocks in memory. Like lines are counted, so
a story's length does not depend on the number of partitions.
"""

from collections import deque
from dataclasses import dataclass

from lockstep.node.core import effects, events
from lockstep.protocol import peer, vault
from lockstep.protocol.record import Key, RunRecord

STUCK_FROM_S = 30.0
_STUCK_STEPS = 3
_MISHAPS_MAX = 16


@dataclass(slots=True)
class _Line:
    first_at: float
    last_at: float
    times: int = 0


class Story:
    def __init__(self) -> None:
        self._steps: dict[int, dict[str, _Line]] = {}
        self._mishaps: deque[tuple[float, str]] = deque(maxlen=_MISHAPS_MAX)
        self._published = -1
        self._moved_at = 0.0
        self._told = False
        self._step_s = 0.0
        self._state: object = None

    def follow(self, record: RunRecord, now: float) -> None:
        if (state := (record.generation, record.phase)) != self._state:
            self.mishap(f"the run is {record.phase} in generation {record.generation}", now)
            self._state, self._moved_at, self._told = state, now, False
        if record.published != self._published:
            self._step_s = now - self._moved_at
            self._published, self._moved_at, self._told = record.published, now, False
            self._steps = {n: each for n, each in self._steps.items() if n > record.published}

    def note(self, step: int, what: str, now: float) -> None:
        if step > self._published:
            line = self._steps.setdefault(step, {}).setdefault(what, _Line(now, now))
            line.last_at, line.times = now, line.times + 1

    def mishap(self, what: str, now: float) -> None:
        """Something that bears on every step."""
        self._mishaps.append((now, what))

    def is_due(self, now: float) -> bool:
        """True once, when the next result is long overdue."""
        patience_s = max(STUCK_FROM_S, _STUCK_STEPS * self._step_s)
        due = not self._told and now - self._moved_at > patience_s
        self._told |= due
        return due

    def tell(self, step: int, now: float) -> list[str]:
        lines = list(self._mishaps)
        for what, line in self._steps.get(step, {}).items():
            more = f" ({line.times} times, until {now - line.last_at:.1f} s ago)"
            lines.append((line.first_at, what + more * (line.times > 1)))
        return [f"{now - at:.1f} s ago: {what}" for at, what in sorted(lines, key=lambda a: a[0])]


def describe(entry: events.Event | effects.Effect) -> tuple[str, int, str] | None:
    """The run and the step that a message about a copy or a moving partition belongs to."""
    match entry:
        case effects.AskVault(vault.Write() | vault.Send() | vault.Load() as request):
            key, what = _copying(request)
            return key.run, key.step, f"asked the vault to {what}"
        case events.VaultAnswered(vault.Write() | vault.Send() | vault.Load() as request, reply):
            key, what = _copying(request)
            outcome = f"failed ({reply.cause})" if isinstance(reply, vault.Failed) else "managed"
            return key.run, key.step, f"the vault {outcome} to {what}"
        case events.FromVault(vault.Arrived(copy)):
            return copy.key.run, copy.key.step, f"a {copy.key.kind.name.lower()} arrived"
        case effects.ToPeer(member, peer.Handover(run=run, step=step)):
            return run, step, f"handed a partition to {member.name}"
        case events.FromPeer(node, peer.Handover(run=run, step=step)):
            return run, step, f"took a partition over from {node}"
        case effects.ToPeer(member, peer.Want(key=key)):
            return key.run, key.step, f"asked {member.name} for a {key.kind.name.lower()}"
    return None


def _copying(request: vault.Write | vault.Send | vault.Load) -> tuple[Key, str]:
    key = request.copy.key if isinstance(request, vault.Load) else request.key
    target = f" to {request.target.name}" if isinstance(request, vault.Send) else ""
    return key, f"{type(request).__name__.lower()} a {key.kind.name.lower()}{target}"
