"""Repeats what a node cannot do without, until its disk works again."""

import math

from lockstep.protocol import vault
from lockstep.protocol.vault import Cause, Failed, Reply, Request

_RETRY_S = 0.5
_SURVEY_PAUSE_S_MAX = 30.0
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
        # By run: a survey that could not read some copies, when to repeat it, and the last pause.
        self._unsure: dict[str, tuple[Request, float, float]] = {}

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
        if isinstance(request, vault.SurveyCopies):
            self._note_survey(request, reply, now)
        if isinstance(reply, Failed) and reply.cause is Cause.DAMAGED:
            self._failed[key] = (now + _RETRY_S, request)
        elif key in self._failed and self._failed[key][1] is request:
            del self._failed[key]

    def forget(self, run: str) -> None:
        self._failed = {key: each for key, each in self._failed.items() if key[1] != run}
        self._unsure.pop(run, None)

    def due(self, now: float) -> list[Request]:
        due = {
            key: self._newest.get(type(request), request)
            for key, (at, request) in self._failed.items()
            if at <= now
        }
        self._failed.update((key, (math.inf, request)) for key, request in due.items())
        surveys = {run: each for run, each in self._unsure.items() if each[1] <= now}
        self._unsure.update((run, (each[0], math.inf, each[2])) for run, each in surveys.items())
        return [*due.values(), *(each[0] for each in surveys.values())]

    def _note_survey(self, request: vault.SurveyCopies, reply: Reply, now: float) -> None:
        last, _, pause_s = self._unsure.get(request.run, (None, 0.0, 0.0))
        if isinstance(reply, vault.Surveyed) and reply.unread:
            pause_s = min(2 * pause_s, _SURVEY_PAUSE_S_MAX) if last == request else _RETRY_S
            self._unsure[request.run] = request, now + pause_s, pause_s
        elif last == request:
            del self._unsure[request.run]
