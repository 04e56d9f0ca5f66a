"""The controller's shell: feeds the pure `Controller` its events, and carries out its effects."""

import asyncio
import contextlib
import functools
import gc
import itertools
import logging
import secrets
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec
from msgspec import structs

from lockstep import durable, service
from lockstep.controller import lease
from lockstep.controller.checked_ledger import CheckedLedger
from lockstep.controller.core import effects
from lockstep.controller.core.api.requests import User
from lockstep.controller.core.controller import TICK_S, Controller
from lockstep.ledger.interface import Unavailable
from lockstep.ledger.opening import open_ledger
from lockstep.net import dial
from lockstep.net.credentials import Credential, Identity, Role
from lockstep.net.frames import REQUEST_BYTES_MAX, Codec
from lockstep.net.link import Link
from lockstep.protocol import client, control
from lockstep.protocol.record import Member
from lockstep.release import release

_FROM_NODE: Codec[Any] = Codec(control.FromNode)
_FROM_USER: Codec[Any] = Codec(client.Sent, REQUEST_BYTES_MAX)
_UNREAD_MAX = 2000
_MAINTAIN_EVERY_S = 5.0
_RESIGN_S = 1.0
_FAILURE_SHOWN_S = 5.0
_SENDING_S = 0.02
_PATIENT_WRITES_MAX = 8  # Each needs a link, and a crowd of handshakes times them all out.

log = logging.getLogger(__name__)


@dataclass(frozen=True)
class ControllerConfig:
    name: str
    bind: str
    port: int
    credential: Path
    ledger: str
    steering_notes: Path | None = None  # In a batch job's cluster: where they go.


def serve(config: ControllerConfig) -> None:
    service.run(lambda: _Server(config).run())


class _Server:
    def __init__(self, config: ControllerConfig) -> None:
        self._config = config
        self._credential = Credential(config.credential)
        self._ledger = self._connect()
        token = functools.partial(secrets.token_hex, 8)
        unix_offset_s, is_jobs = time.time() - time.monotonic(), bool(config.steering_notes)
        self._core = Controller(config.name, release(), token, unix_offset_s, is_jobs)
        self._note_writer = ThreadPoolExecutor(1)  # A shared file system may hang.
        self._wake = service.waker(self._settle)
        self._tasks = asyncio.TaskGroup()
        self._links: dict[effects.LinkId, Link[Any]] = {}
        self._unsent: deque[effects.Tell | effects.Close] = deque()
        self._ids = itertools.count()
        self._stopping = False
        self._warning, self._failure = "", ("", 0.0)  # Of the ledger. The second has its time.
        self._patient_writes = asyncio.Semaphore(_PATIENT_WRITES_MAX)

    async def run(self) -> None:
        config = self._config
        try:
            async with self._tasks as tasks:
                new_link = functools.partial(Link, _FROM_USER)
                await dial.listen(self._credential, config.bind, config.port, new_link, self._admit)
                gc.freeze()
                gc.set_threshold(100_000)
                tasks.create_task(self._maintain())
                tasks.create_task(lease.keep(self._core.election, self._connect, self._wake))
                try:
                    async for now in service.ticks(TICK_S):
                        self._core.on_tick(now)
                        self._wake()
                finally:
                    self._stopping = True
        finally:
            await self._resign()

    def _connect(self) -> CheckedLedger:
        return CheckedLedger(open_ledger(self._config.ledger, self._credential))

    async def _resign(self) -> None:
        """Spares the next leader the wait for this one's lease."""
        self._core.election.resign(time.monotonic())
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_RESIGN_S):
                for effect in self._core.settle(time.monotonic()):
                    if isinstance(effect, effects.Swap):
                        await self._consult(effect)
        await self._ledger.close()

    async def _maintain(self) -> None:
        while True:
            await asyncio.sleep(_MAINTAIN_EVERY_S)
            if self._core.leader is not None or self._ledger_trouble():
                with contextlib.suppress(Unavailable):
                    self._warning = await self._ledger.maintain()

    def _ledger_trouble(self) -> str:
        failure, at = self._failure
        return self._warning or (failure if time.monotonic() < at + _FAILURE_SHOWN_S else "")

    def _with_ledger_trouble(self, message: Any) -> Any:
        if isinstance(message, client.ClusterStatus):
            return structs.replace(message, ledger=self._ledger_trouble())
        if isinstance(message, client.NotNow) and (trouble := self._ledger_trouble()):
            return structs.replace(message, reason=f"{message.reason}. Its ledger: {trouble}")
        return message

    def _admit(self, link: Link[Any], identity: Identity) -> None:
        number = next(self._ids)
        if identity.role is Role.NODE:
            link.codec = _FROM_NODE
            link.on_message = functools.partial(self._on_node, number, identity.name)
        elif identity.role in (Role.USER, Role.ADMIN):
            user = User(identity.name, identity.serial, identity.role is Role.ADMIN)
            link.on_message = functools.partial(self._on_request, number, user)
        else:
            link.close()
            return
        self._links[number] = link
        link.on_close = functools.partial(self._on_closed, number)

    def _on_node(self, link: effects.LinkId, name: str, message: control.FromNode) -> None:
        claim = message.member if isinstance(message, control.Hello) else message
        if isinstance(claim, control.Present | Member) and claim.name != name:
            log.warning("the credential of %s cannot join as %r", name, claim.name)
            self._links[link].close()
            return
        self._core.on_node(link, message, time.monotonic())
        self._wake()

    def _on_request(self, link: effects.LinkId, user: User, request: client.Sent) -> None:
        self._core.on_request(link, user, request, time.monotonic())
        self._wake()

    def _on_closed(self, link: effects.LinkId) -> None:
        del self._links[link]
        self._core.on_closed(link)

    def _settle(self) -> None:
        for effect in () if self._stopping else self._core.settle(time.monotonic()):
            match effect:
                case effects.Tell() | effects.Close():
                    self._unsent.append(effect)
                case effects.Read() | effects.Swap():
                    self._tasks.create_task(self._consult(effect))
                case effects.HandOn():
                    self._tasks.create_task(self._hand_on(effect))
                case effects.Note():
                    log.info("%s", effect.text)
        self._send()

    def _send(self) -> None:
        """A large plan for hundreds of nodes takes several turns, so that grants go on."""
        deadline = time.monotonic() + _SENDING_S
        while self._unsent and time.monotonic() < deadline:
            effect = self._unsent.popleft()
            if link := self._links.get(effect.link):
                if isinstance(effect, effects.Tell):
                    link.send(self._with_ledger_trouble(effect.message))
                if isinstance(effect, effects.Close) or link.backlog > _UNREAD_MAX:
                    link.close()
        if self._unsent:
            self._wake()

    async def _hand_on(self, effect: effects.HandOn) -> None:
        assert self._config.steering_notes
        path = self._config.steering_notes / f"{effect.note.run}.{len(effect.note.steering)}"
        text = msgspec.json.encode(effect.note)
        try:
            await asyncio.wrap_future(
                self._note_writer.submit(durable.replace_file, path, text, racing=True)
            )
        except FileNotFoundError:
            effect.then("the job does not hold the output folder now")
        except OSError as error:
            effect.then(f"{path} cannot be written ({error.strerror})")
        else:
            effect.then("")
        self._wake()

    async def _consult(self, effect: effects.Read | effects.Swap) -> None:
        outcome: Any = None
        try:
            if isinstance(effect, effects.Read):
                outcome = await self._ledger.read(effect.prefix)
            else:
                async with self._patient_writes if effect.can_wait else contextlib.nullcontext():
                    outcome = await self._ledger.swap(effect.expect, effect.put)
        except Unavailable as error:
            log.warning("the ledger did not answer: %s", error)
            self._failure = str(error), time.monotonic()
        effect.then(outcome, time.monotonic())
        self._wake()
