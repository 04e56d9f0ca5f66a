"""Repeats what a node cannot do without, until its disk works again."""

import math

from lockstep.protocol.vault import (
    Cause,
    Failed,
    KeepRecord,
    KeepTerm,
    Reply,
    Request,
    Survey,
    Unpack,
)

_RETRY_S = 0.5


class Retries:
    def __init__(self) -> None:
        self._failed: dict[tuple[type, str], tuple[float, Request]] = {}

    @property
    def failing(self) -> bool:
        return bool(self._failed)

    def note(self, request: Request, reply: Reply, now: float) -> None:
        """A later failure replaces an earlier one of its kind, so few requests ever wait."""
        match request:
            case KeepTerm():
                run = ""
            case KeepRecord():
                run = request.record.id
            case Survey() | Unpack():
                run = request.run
            case _:
                return
        key = (type(request), run)
        if isinstance(reply, Failed) and reply.cause is Cause.DAMAGED:
            self._failed[key] = (now + _RETRY_S, request)
        elif key in self._failed and self._failed[key][1] is request:
            del self._failed[key]

    def due(self, now: float) -> list[Request]:
        due = {key: request for key, (at, request) in self._failed.items() if at <= now}
        self._failed.update((key, (math.inf, request)) for key, request in due.items())
        return list(due.values())
