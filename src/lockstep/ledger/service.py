"""One process owns the SQLite file and serves it, so no paused controller can hold its lock."""

import asyncio
import itertools
from collections.abc import Mapping
from pathlib import Path

from msgspec import Struct

from lockstep.ledger.interface import Unavailable
from lockstep.ledger.sqlite import SqliteLedger, set_aside_if_damaged
from lockstep.net.credentials import Credential, Identity, Role
from lockstep.net.dial import listen
from lockstep.net.frames import Codec
from lockstep.net.link import Link
from lockstep.net.tls import Address, format_address

_TIMEOUT_S = 3.0
_REDIAL_S = 0.02


class _Read(Struct, tag=True):
    call: int
    prefix: str


class _Swap(Struct, tag=True):
    call: int
    expect: dict[str, bytes | None]
    put: dict[str, bytes | None]


class _Answer(Struct):
    call: int
    found: dict[str, bytes] = {}
    swapped: bool = False
    trouble: str = ""


_REQUESTS: Codec[_Read | _Swap] = Codec(_Read | _Swap)
_ANSWERS: Codec[_Answer] = Codec(_Answer)


async def serve(path: Path, address: Address, credential: Credential) -> None:
    """Serves controllers until it is cancelled."""
    set_aside_if_damaged(path)
    ledger = SqliteLedger(path)

    async def answer(link: Link[_Read | _Swap], request: _Read | _Swap) -> None:
        reply = _Answer(request.call)
        try:
            if isinstance(request, _Read):
                reply.found = await ledger.read(request.prefix)
            else:
                reply.swapped = await ledger.swap(request.expect, request.put)
        except Unavailable as error:
            reply.trouble = str(error)
        link.send(reply)

    def admit(link: Link[_Read | _Swap], peer: Identity) -> None:
        def start(request: _Read | _Swap) -> None:
            calls.create_task(answer(link, request))

        if peer.role is Role.CONTROLLER:
            link.on_message = start
        else:
            link.close()

    try:
        async with asyncio.TaskGroup() as calls:
            await listen(credential, *address, lambda: Link(_REQUESTS), admit)
            await asyncio.Event().wait()
    finally:
        await ledger.close()


class ServedLedger:
    def __init__(self, address: Address, credential: Credential) -> None:
        self._address = address
        self._context = credential.ledger_context()
        self._link: Link[_Answer] | None = None
        self._dialling = asyncio.Lock()
        self._numbers = itertools.count()
        self._calls: dict[int, asyncio.Future[_Answer]] = {}

    async def read(self, prefix: str) -> dict[str, bytes]:
        return (await self._ask(_Read(next(self._numbers), prefix))).found

    async def swap(
        self, expect: Mapping[str, bytes | None], put: Mapping[str, bytes | None]
    ) -> bool:
        return (await self._ask(_Swap(next(self._numbers), dict(expect), dict(put)))).swapped

    async def maintain(self) -> str:
        """SQLite needs no upkeep."""
        return ""

    async def close(self) -> None:
        if self._link is not None:
            self._link.close()

    async def _ask(self, request: _Read | _Swap) -> _Answer:
        try:
            async with asyncio.timeout(_TIMEOUT_S):
                link = await self._dial()
                self._calls[request.call] = asyncio.get_running_loop().create_future()
                link.send(request)
                answer = await self._calls[request.call]
        except TimeoutError:
            raise Unavailable(f"no answer from {format_address(*self._address)}") from None
        finally:
            self._calls.pop(request.call, None)
        if answer.trouble:
            raise Unavailable(answer.trouble)
        return answer

    async def _dial(self) -> Link[_Answer]:
        async with self._dialling:
            if self._link is not None and self._link.worn and not self._calls:
                self._link.close()
            while self._link is None or self._link.closed:
                try:
                    _, self._link = await asyncio.get_running_loop().create_connection(
                        lambda: Link(_ANSWERS, self._settle, self._lose),
                        *self._address,
                        ssl=self._context,
                    )
                except OSError:
                    await asyncio.sleep(_REDIAL_S)  # It is starting, and nothing was sent yet.
            return self._link

    def _settle(self, answer: _Answer) -> None:
        if (call := self._calls.get(answer.call)) and not call.done():
            call.set_result(answer)

    def _lose(self) -> None:
        for call in self._calls:
            self._settle(_Answer(call, trouble="the link to the ledger broke"))
