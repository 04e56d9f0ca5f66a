"""Repeats what a node cannot do without, until its disk works again."""

import math

from lockstep.protocol import vault
from lockstep.protocol.vault import Cause, Failed, Reply, Request

_RETRY_S = 0.5
_Renewed = vault.KeepTerm | vault.KeepDeletions | vault.KeepOrders
_ESSENTIAL = _Renewed | vault.KeepRecord | vault.SurveyCopies | vault.Unpack


def run_of(request: Request) -> str:
    """Empty for a request about the whole node."""
    match request:
        case vault.Write(key=key) | vault.Send(key=key):
            return key.run
        case vault.Load():
            return request.copy.key.run
        case vault.SurveyCopies(run=run) | vault.Unpack(run=run) | vault.Append(run=run):
            return run
        case vault.Verify() | vault.KeepSeal():
            return request.run
        case vault.KeepRecord():
            return request.record.id
        case vault.Check(failure=failure) if failure:
            return failure.run
    return ""


class Retries:
    def __init__(self) -> None:
        self._failed: dict[tuple[type, str], tuple[float, Request]] = {}
        self._newest: dict[type, Request] = {}

    @property
    def failing(self) -> bool:
        return bool(self._failed)

    def renew(self, request: _Renewed) -> Request:
        """From now on a retry of its kind writes this value, and never an older one over it."""
        self._newest[type(request)] = request
        return request

    def note(self, request: Request, reply: Reply, now: float) -> None:
        """A later failure replaces an earlier one of its kind, so few requests ever wait."""
        if not isinstance(request, _ESSENTIAL):
            return
        key = (type(request), run_of(request))
        if isinstance(reply, Failed) and reply.cause is Cause.DAMAGED:
            self._failed[key] = (now + _RETRY_S, request)
        elif key in self._failed and self._failed[key][1] is request:
            del self._failed[key]

    def forget(self, run: str) -> None:
        self._failed = {key: each for key, each in self._failed.items() if key[1] != run}

    def due(self, now: float) -> list[Request]:
        due = {
            key: self._newest.get(type(request), request)
            for key, (at, request) in self._failed.items()
            if at <= now
        }
        self._failed.update((key, (math.inf, request)) for key, request in due.items())
        return list(due.values())
